# `accept-loss` at a replacement node denied the silent peer

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** At a node that waited for its admission, `node accept-loss` answered that no node had such a silent peer, although two waited for it.

**Cause.** That node knows no members, and so asked none.

**Fix.** It refuses the command, and asks for `--admin` of a member.

**Test.** `TestAcceptLossAtUnjoinedNodeNamesTheCause` failed before the fix.

**Cost.** None.
