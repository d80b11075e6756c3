# A rerun that wrote more reports than the failed run could never pass

verdict-fixes-1, caused by the fix for namesakes. Found by a model that tested the fixes to test cases.

**How it showed.** Board a failed 80 cases, and the script stopped. The rerun passed boards a and b, and failed.

**Cause.** A failure that was kept as a hash had only its last place, which held only while its report was alone.

**Fix.** It keeps a hash for each place, and any of them will do.

**Test.** `EarlierFailuresTest.afterManyFailuresARerunMayGetFurther`.

**Cost.** With several places, fewer failures fit before the digests take over.
