# Secrets without quotes in the result file were recorded

Found by the models that searched 0.2.0 for bugs.

Only strings were masked, so a secret that was written as a number was stored. For one that was no valid JSON, the parser's message
quoted most of it, and the mask matches only the whole.

A number whose text holds a secret now becomes the masked text, and the message gives a line and a column but nothing of the input.
Shown by `RunningTest.aSecretWithoutQuotesInTheResultFileIsNotRecorded`. Cost: a terser message.

Result data that cannot be stored now fails the job, where the first reproduction waited for a pass. With that failure expected, neither secret is recorded.
