# Five bugs that stay open

They were read again while the ledger's recovery was fixed, and no fix was built. None loses data or gives a wrong answer. For none of them is it shown that no fix exists.

| Bug | What a fix needs |
|---|---|
| [A new successor counts as down](successor-denies-unclosed-slots.md) | The successor cannot answer: until its predecessor's slots have settled, that one may still assure. Clients would have to ask both keys, and count the index once both have answered. That changes listings and every denial. |
| [`network recover` needs a first block](recovery-needs-a-first-block.md) | A second form of the update and of the log's record, which 0.4.0 cannot decode |
| [Successors of 0.2.0 block the history](../switch-checks.md) | A stopped predecessor that was released and one that is only down look the same on those disks. Only the operator knows, and says so by `lost_predecessor`. The second case of that test is still untraced. |
| [A package with too few holders at the first block](../release-checks.md#seeds) | Its validators hold what they would after an `Expired` of 0.3.0 and a repair, in which case they must not certify it. A signed value in the schedule could say that no such release has run. |
| Receipts grow by 95 KB with each rotation of the authority's key, and `verify` refuses them after about 175 | Each rotation's record is embedded with its roster. A new format of receipts and proofs would have to carry less. |
