# All nodes share one key

Status: documented limit

**Found by** the project's own design review (a model), recorded in [security-and-draining.md](../../security-and-draining.md).

**Symptom.** One node's access cannot be revoked. Without `--certs-dir`, anyone who reaches the ports has full access.

**Cause.** Both are design decisions, which [Deployment](../../../docs/operations/deployment.md) describes. A node listens beyond loopback only with `--certs-dir` or `--insecure`.

**Test.** None, since no promise is broken.

**Fix.** None has been attempted. It needs new features: a certificate for each node, and a list of revoked ones.

**Workaround.** Use `--certs-dir`. If a node's key leaks, create a new authority and replace the certificates of all nodes.
