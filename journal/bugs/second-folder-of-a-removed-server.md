# A removed server's second folder still connected

steward-7, found by a model that tested the operator's tools.

**How it showed.** A server's disk died, `cluster add` wrote its folder again, and the server was removed before that folder had run. Started later, it was let in, and learnt a token that was made after its removal.

**Cause.** A removal bars the keys on the server's listing. The cluster refused the second `add` as a repeat, and so never noted the new key.

**Fix.** Such an `add` notes the key as issued, and a removal bars those too. They are kept apart from the keys in use, or nine new folders would push out that of the running server.
A folder can also be written with no majority. So a certificate that names a former server is refused too, by any server that hears the directory's leader.

**Tests.** `MemberKeysTest.foldersThatNeverRanAreBarred…`, and `test_nor_does_a_second_folder_of_it_that_never_ran`.

**Cost.** One more change of the directory for each folder that is written again.
