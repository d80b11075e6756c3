# A rerun was refused, and then made

Found by a tester, a model, who slowed the path to one server by 13 s. The second attempt was told "nothing to rerun" while the test still ran. The test
failed, the first attempt arrived, and there was a rerun that its caller was told had not been saved.

Both clients took every 400 to hold at any time ([gates-8](gates-8.md)), but this one describes a moment. For `Rerun` it now counts like any other
refusal: while another attempt is unanswered, the call fails as unavailable. The server's status stays 400, since programs catch it.

Tests: `OutcomesTest` and `test_outcomes.py`. Cost: after a lost answer, a rerun's bad input is also reported as an unknown outcome, which quotes the refusal.
