# The removal of a live node beside a reboot counted as an accepted loss

Status: fixed

**Found by** an independent check of the operator's tools (a model), in 5 of 7 runs on real processes.

**Symptom.** A machine was down while another node was removed, and booted afterwards. The schedule of backups then lost its `--keep`, with a warning about a loss, and running jobs could end. No data was lost.

**Cause.** The booting node could not get the removed one's check of its disk, and issued a waiver for it. The new term epoch looked like an accepted loss to the backups.
The removed node had left an attestation that answers this check, but its peers deleted that with its contact.

**Fix.** A node keeps a removed peer's contact while the subject of one of its attestations is silent, and for 10 s afterwards.

**Limits.** The waiver remains if the attestation does not arrive before the witnesses' checks, or does not count because the boot is unconfirmed. Peers store only the 16 newest attestations of a node.

**Test.** `TestRemovalBesideARebootNeedsNoWaiver`, which failed on 30 of 30 seeds before, and passes on them.
