# Two values of `HTTPS_PROXY` did not work

**Found** by an independent test of clients, by a model that had not written the code. The tests are in `tests/network/test_environment.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an `https://` proxy, `join` and `status` never connected, and blamed the replica's certificate | aiohttp verifies a proxy with the server's context, which trusts only the owner | The proxy is verified against the system's roots | `test_proxy_with_tls_needs_a_certificate_of_the_system_roots` |
| A password outside Latin-1 raised `UnicodeEncodeError` | aiohttp encodes credentials as Latin-1 | Such credentials are sent as UTF-8. Others are sent as before | `test_proxy_password_need_not_be_ascii` |

aiohttp has no parameter for the proxy's context, so the first fix overrides a private method, and only for such proxies. If a release renames it, the connection fails as before.
