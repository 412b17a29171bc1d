# The dataset mirror got passwords and chose what volunteers request

**Found** by independent tests of volunteers and of models, by models that had not written the code.
With `dataset_url`, a volunteer sent its `.netrc` login to the mirror in plaintext, followed 103
redirects, and downloaded 873,440 bytes in 0.6 s under `--download-mbit 0.4`. A redirect to
`cdn..localhost` ended volunteers, the referee and `fetch` with `UnicodeError`.

**Cause.** `client/download/shard_mirror.py` built its own aiohttp session, with `trust_env`, the default
redirects and no bandwidth limit, instead of using `network/http_client.py`.

**Fix.** It now uses that module's session and exchange, with the system's certificate authorities, and
reserves each record's bytes from the volunteer's download limit before it requests the record. A
malformed `dataset_url` counts as a failed mirror, and the resolver reports a name that it cannot encode.

The exchange's timeout alone would have been a new hang: progress postpones it, so a mirror could send
one byte every four seconds. Each record keeps its total timeout of 5 s.

**Cost.** A mirror that redirects is no longer used; its chunks come from the aggregators. `http_proxy`
no longer applies to an `http://` mirror. Such a mirror is still accepted off loopback, because every
chunk is public and verified, and the request holds no secret.

**Test.** `tests/client/test_shard_mirror.py`.

## A run of 0.2.0 that depends on a redirect

If such a run's aggregators have deleted their shards, it stops at the upgrade. Nothing is lost, and it continues once the files are
back. But nothing said so: volunteers reported only that a chunk was absent, and `status` showed no problem.

Now a client's error includes the mirror's answer. An aggregator that is asked for a deleted shard reads one of its records from the
mirror, and reports `dataset_damaged` with the remedy unless that works or is an outage. This also covers a mirror that has lost the file.

Continuing by itself would need some machine to follow the redirect, which is the hole that this fix closed. On an aggregator, it would
aim requests at the owner's own network. Following only redirects within the mirror's own origin was built and undone. The run continued, but three tests
of the promise that clients follow no redirect failed, and it would not help a mirror that redirects to a content delivery network. The chunks exist only
behind the redirect, so no fix keeps that promise. A setting that names the target would need the operator, as copying the shards back does.

**Tests.** The last one of `tests/aggregator/test_dataset_repair.py`, and `test_error_names_the_redirect_of_the_only_source`.
`test_run_continues_whose_only_source_redirects` is expected to fail.
