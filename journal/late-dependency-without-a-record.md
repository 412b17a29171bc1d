# A hard link to a package without a RECORD stopped the signing

**Found by** the fix of [late conda dependencies](late-conda-dependencies.md), as its remainder.

**How it showed.** A plug-in imported such a package late, by a computed name. A new hard link to its files before that import stopped the volunteer's signing until a restart.

**Cause.** The package had no digest from the start, so only its change time could vouch for it, and a link moves that.

**Fix.** The earlier objection was that a digest needs all of `sys.path` to be read, with any data beside a script. But links come from installers, so the start now reads only directories with a `*.dist-info`,
and in those only importable modules and packages that no `RECORD` lists. When one becomes a dependency, its files are compared with that state.

A digest alone would have been unsafe. The change time of an unchanged module also revealed an upgrade that replaced only a data file. So a file that was deleted or added since the start counts as a change.

**Cost.** A plug-in's start hashes those files once. An environment that pip or uv built has almost none. Built-in programs pay nothing.

**Tests.** `test_new_link_to_a_dependency_without_a_record_stops_nothing`, whose second case was an expected failure, and `test_change_of_an_unnamed_dependency_without_a_record_is_noticed`.
