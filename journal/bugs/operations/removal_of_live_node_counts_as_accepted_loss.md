# The removal of a live node beside a reboot counts as an accepted loss

Status: open

**Found by** an independent check of the operator's tools (a model), in 5 of 7 runs on real processes.

**Symptom.** A machine is down while another node is removed, and boots afterwards. The schedule of backups then loses its `--keep`, with a warning about a loss, and running jobs can end. No data is lost.

**Cause.** The booting node cannot get the removed one's check of its disk, and issues a waiver for it, whether that node was drained or given up. The new term epoch looks like an accepted loss to the backups.

**Why it is open.** No fix was tried. The removed node may have been the only one to know that the disk is old, so the waiver is needed unless it leaves an attestation behind. That needs a new field of the member list.

**Test.** The script of this name in `test/knownbugs/testdata/slow`.

**Workaround.** Set the schedule again.
