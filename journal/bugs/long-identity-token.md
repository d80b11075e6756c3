# A long identity token gets the wrong refusal

The second half of rights-14. Found by a model that tested rights.

**How it showed.** `POST /v1/login` with a token of 12 KB got 413 and "There is no call with this path and method".

**Cause.** The paths of signing in are served as pages are, and `JsonReplies.status(413)` was written for pages.

**Fix.** **Open,** and not tried. Those paths need their own text, which names the limit of 10 KB.

**Test.** `SignInTest.theRefusalOfATokenThatIsTooLongNamesTheCause`, which is expected to fail.
