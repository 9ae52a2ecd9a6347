# The replay of `ACL LIST` refused a selector with a pattern that ends in `)`

Status: fixed

**Found by** an independent check of access and residency (a model), as a lead, and reproduced on real processes.

**Symptom.** The documented loop that copies users failed for the selector `(~a) +get)`, with `Unknown command or category name in ACL`. That user was not created.

**Cause.** The loop passes each word as an argument, and a selector ended at its first word with a closing parenthesis.

**Fix.** It ends at the next command rule with a closing parenthesis, if one precedes the next selector. Such a rule was always an error outside a selector, so no valid input changes its meaning.

**Cost.** None.

**Test.** `TestSelectorsSurviveASplitAtSpaces` failed before the fix.
