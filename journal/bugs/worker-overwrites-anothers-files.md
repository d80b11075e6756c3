# A worker's token with no lease could overwrite another worker's files

rights-2. Found by a model that tested rights.

**How it showed.** A second worker's token read a running job's epoch, asked `Upload` for an address under that lease, and put five bytes there. An accepted checkpoint, or the output of a recorded result, was gone.

**Cause.** `Uploads.admit` asked only whether the epoch was current. An object's name follows from the job, the epoch and a label.

**Fix.** `Upload` and `FinishUpload` carry the secret of the worker's stream, as reports do. The lease records whether its worker has said that it sends it, and so does the record of a cancel.
Earlier workers send none, so their leases stay open to any worker's token.

**Left.** A lease's true holder can still spoil its own objects while its addresses last, which is five minutes. It could have sent false ones anyway, and digests keep anyone from using the spoiled bytes.

**Cost.** One bit for each running job.

**Test.** `HoldersTest.soDoesAnUploadIfItsWorkerHasSaidThatItShowsIt`.
