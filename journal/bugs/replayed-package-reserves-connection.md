# A replayed package got a reserved connection

The author of the final order noted it in `../final-order.md`, from reading. In the simulation, 512 keys replayed one package, and 513 idle readers then closed its builder's connection.

**Cause.** Every stream whose package was admitted reserved its sender's connection, also if the job existed already. A signed package is a bearer token.

**Fix.** Only the stream that creates the job reserves a connection, and not if an earlier group has guaranteed the package or an earlier job of it has failed. So a package gives at most one reservation per guarantor and rotation. A faulty guarantor that passes a new package on before its builder does can take that one.

**Cost.** A builder whose package reaches a guarantor first as a share gets its reservation there with its next package.

**Test.** `replayed_package_does_not_displace_the_reserved_connection_of_its_builder` fails without the fix.
