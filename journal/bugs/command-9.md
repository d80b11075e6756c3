# `reproduce --token` gave the job the token

Found by the models that searched 0.2.0 for bugs.

The launcher moves the option's value to `SQUALL_TOKEN_ARGUMENT`, and the job inherited that. It is now removed from the child's environment.

Test: `ReproduceTest.theJobGetsNoTokenLocaleOrInput`. No cost.
