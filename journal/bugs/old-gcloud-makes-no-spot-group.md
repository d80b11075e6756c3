# The manual did not say that a spot group needs a recent `gcloud`

contracts-5, found by a model that checked Squall against the clouds' documented behaviour.

An older `gcloud` refuses `--preemption-notice-duration` by name, and nothing is rented. The manual now gives the month in which that option left preview.
The script does not leave the option out, since machines would then go with no warning.
