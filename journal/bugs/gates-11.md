# gates-11: a cursor missed results after a restore and a reboot

Found by the models that searched 0.2.0 for bugs.

A cursor of another branch went back to the start of the latest branch. After a restore and then a reboot, that is the reboot, so
results between the two were passed over.

A partition now keeps the tags and ends of its last 64 branches, and a cursor goes back to where its own ended, so plain reboots
repeat nothing. A tag that is not among them is of a branch in the lost history. It goes back to the end of the oldest branch that is kept, which may repeat results.
Going back only to the last restore would miss some after two losses. See
`LostNoticesTest.aCursorMissesNothingAndRepeatsNothingThroughALossAndReboots`. It costs the entry format 4, and 20 bytes of the
image for each branch.
