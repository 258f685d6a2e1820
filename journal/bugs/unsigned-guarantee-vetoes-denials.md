# An unverifiable guarantee vetoed two thirds of denials

An independent tester of lying validators found it, with `reads/test_unsigned_guarantee_vetoes_denials.py`. One liar failed `list`, audits and the gateway's 404 with "no known schedule record covers epoch 5".

**Cause.** One peer's guarantee from an epoch whose record it withheld made the whole lookup fail.

**Fix.** That doubt is dropped once two thirds have given a denial or a verified guarantee. They include an honest holder of every certified package. Asking others for the record would not suffice, since the liar can name an epoch after the schedule's end.

**Test.** `guarantee_of_a_withheld_record_does_not_veto_two_thirds_of_denials`.

**Cost.** None.
