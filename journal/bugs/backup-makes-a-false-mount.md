# After a backup beside an unmounted store, jobs passed without their outputs

Found by a model that checked recorded histories (record-1).

**How it showed.** Outputs went under the bare mount point, and were hidden when the mount came back.

**Cause.** The pin's marker made the cluster's folder on the local disk, and workers took that folder for the mount.

**Fix.** A mark is written only beside the store's README. Servers give clients the README's path to look for, which mends old workers too. New ones look before and after a write.

**Tests.** `KeepingTest.nothingIsMissingFromAStoreThatIsNotMounted…`, `TransferTest.whatIsWrittenToASharedFolder…`.
