# A result with `"exitCode": null` was a pass

Found by a tester, a model, who read the JSON path.

**How it showed.** `POST /v1/jobs/ID/complete` with `"exitCode": null` got 200, and reached the service as exit code 0. A Python harness sends that if it passes on the `returncode` of a process that has not exited.

**Cause.** Protobuf's parser reads null as absent, and an absent code is 0.

**Fix.** With no `outcome`, a null code gets 400. With one, such as `OUTCOME_TIMEOUT`, it is still taken.

**Left as it was.** An absent code is 0, since protobuf's printers and gRPC leave a 0 out. A null in any other field of a result means that there is nothing to say.
`OUTCOME_FAILED` with a code of `skip_on` is a skip: that outcome means only "a non-zero exit code". The manual now says both.

**Test.** `JsonApiTest.anExitCodeThatIsNoNumberIsNoPass`, and `aResultThatSaysHowItEndedMayHaveNulls`.

**Cost.** A result that holds the text `null` is scanned once more. A worker that ignores the 400 loses its lease.
