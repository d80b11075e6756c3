# command-13: `drain` and `undrain` reported what they did not do

Found by the models that searched 0.2.0 for bugs.

`drain name=w1` counted the machine by its name, but servers took it for a label that no machine has. They now match it as the
count does. `undrain w1` claimed success under a label's drain. It now names the drain that still holds, and exits with 2 if it
had nothing to undo but the machine stays drained.

Tests: `DrainsTest.theLabelName…` and `DrainTest.undrainSays…`. Cost: `undrain` reads the fleet first.
