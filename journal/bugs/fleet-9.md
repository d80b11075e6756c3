# fleet-9: one worker's status blocked a front for 40 s

Found by the models that searched 0.2.0 for bugs.

Weighing what a machine could free takes the square of its `preemptible` list, which could have 100,000 items. A server now keeps
the first 64, which are the lowest priorities and all that Squall's own worker sends.

Test: `DrainsTest.aServerKeepsOnlyTheLowest…`. Cost: another worker's higher priorities are not offered for preemption.
