# A result file of 4 KB was dropped as over 16 KiB

Found by the models that searched 0.2.0 for bugs.

Worker and server both measured the data as protobuf, in which a one-digit number takes 11 bytes.

Both now use `ResultData.size`, which is no more than the length of any JSON text for the data, and no more than its old measure. So all that was
accepted still is, and text stays within 16 KiB. Shown by `RunningTest.aResultFileOfTheLargestSize...` and `LargeInputTest.dataIsMeasuredAsJson...`.

Cost: a result that is all small numbers takes up to 88 KiB in the store, so from entry format 4 a grant reckons with that much
for a provisional result. A server of an earlier release refuses such data, and the worker then
records the verdict without output and data, so upgrade servers first.
