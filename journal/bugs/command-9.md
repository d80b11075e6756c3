# `reproduce --token` gave the job the token

The launcher moves the option's value to `SQUALL_TOKEN_ARGUMENT`, and the job inherited that. It is now removed from the child's environment.

Test: `ReproduceTest.theJobGetsNoTokenLocaleOrInput`. No cost.
