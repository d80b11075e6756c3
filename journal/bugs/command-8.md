# `reproduce` ran the setup in `$CDPATH/setup`

Found by the models that searched 0.2.0 for bugs.

`cd setup` follows `CDPATH`. So did the script's first `cd`, when it was run by a relative path, and `rm -rf work` comes after that.

The script now unsets `CDPATH` first. Test: `ReproduceTest.noFolderOfTheUsersCdpathIsTouched`. No cost.
