Found by the models that searched 0.2.0 for bugs.

Workers of 359f3ef gave a row's `--env FW={fw}` to the shared setup script, so the job for 4.2 ran and passed on the setup made for 4.1.

They do not know `per_job_env`. For any worker of protocol 1, `FirstProtocol` now begins the setup script by unsetting those variables,
which is what newer workers do themselves. Refusing them was not chosen, since a server cannot tell them from workers that others wrote to
the documented protocol 1.

Test: `FirstProtocolTest`. The old build itself was not run against the fix.

Cost: leases for protocol 1 are parsed on their way. Such workers still set no `SQUALL_ATTEMPT`, and ignore `--save-time`.
