# outages-3: `token create` and `revoke` reported a refusal of their own change

Found by the models that searched 0.2.0 for bugs.

After a lost reply the client repeated the call, which had no key. Create was told that the token exists, and nobody had its
secret. Revoke was told that there is none.

The clients now draw the secret, and it serves as the key: the directory keeps a receipt with a hash of it. A repeat gets the same
token, and a late copy brings no revoked token back, which comparing hashes in the table alone would allow. No secret is stored,
and nothing is overwritten by name. Revoking a token and adding or removing a server take a `key`.

Test: `AdminOnceTest`. Cost: `CreateToken` used to ignore a `secret` in its request, and now uses it, so an admin who sends one
must draw it at random.
