# Stalled requests without a password blocked the admin port

Status: fixed

**Found by** an independent check of security (a model).

**Symptom.** Connections that sent a header and never its body kept all slots of the admin port, so `/healthz` got no reply.

**Cause.** Only the header had a deadline, and net/http reads the rest of a body before it replies. A stalled backup or restore kept its transfer slot likewise,
and on the client port each byte restarted the time to authenticate. The probes also told shard names to anyone.

**Fix.** A request has 10 s until it shows the password, and one without it closes its connection. A trusted transfer ends after 2 minutes without progress. A
client has 30 s in all to authenticate. `/readyz` and `/readyz/stop` withhold why a stop is unsafe from callers without the password.

**Test.** `TestConnectionWithoutPasswordIsClosed`, `TestTransferEndsOnlyIfItStalls`, `TestConnectionMustAuthenticateInTime` and
`TestProbeWithoutPasswordGetsNoCause`.

**Failed and rejected attempts.** A deadline that the handler sets would miss the requests that net/http answers by itself: `OPTIONS *`, and an unknown
`Expect`.

**Cost.** Each probe without a password needs a new TLS handshake.
