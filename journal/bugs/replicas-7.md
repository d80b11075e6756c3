# A lost server that started replaced the directory

Found by the models that searched 0.2.0 for bugs.

Directories and losses were taken from any sender. A skip of a million versions after a loss did not outrank the lost servers' directory, if that
had skipped too. A revoked token came back.

A directory is now ignored if its sender is lost here, unless it shows that sender added again since. Losses are taken only from admitted senders.
And the steward raises the version to 2^40 times the era of the directory's group, so a survivor's directory outranks the lost servers' even when a
stale server passes theirs on, or their name is in use again.

Test: `OperatorTest.aLostServerThatStartsCannotReplaceTheDirectory`. No format changes: the era lives in the version.
