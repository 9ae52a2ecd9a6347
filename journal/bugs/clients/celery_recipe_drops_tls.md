# The guide's configuration of Celery ignores rediss://

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** With a `rediss://` URL and no `ssl_*` option, the first bytes on the connection were the password in clear text.

**Cause.** kombu enables TLS by the name of its transport, which the guide's setting replaced.

**Fix.** The module's `configure_application` adds `ssl_cert_reqs=required` to such a URL, and is the guide's only configuration.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_celery.py`.
