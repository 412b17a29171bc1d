# `in_progress` cut off a plain download

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced on the real HTTP server with a stub handler.

**Cause.** The server reads an object in segments of 4 MiB. If old weights left the cache between two segments and their rebuild took over 5 s, the handler raised
`in_progress`. After the head of a reply, an error can only close the connection, so a client without ranges lost its download.

**Fix.** Within a body, the server asks the handler again. That ends when the rebuild ends, fails or counts as hanging.

**Test.** `tests/network/test_rebuilt_objects.py`.
