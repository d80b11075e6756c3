# `doctor` passed a certificate for another host

Found by a tester, a model, who gave a server a company's certificate with the wrong name.

**Cause.** It made only the server's own checks, and peers do not check hosts. Clients without a pin do, and refuse such a server.

**Fix.** It reports a problem if the certificate has alternative names and none covers the host of the server's URL. The server still starts, since clients may reach it under another name.

**Test.** `DoctorTest.aCertificateMustNameTheServersHost`.

**Cost.** `doctor` exits with 1 for a server that is only ever reached under another name, or by tokens with a pin, if its certificate lacks its own host.
