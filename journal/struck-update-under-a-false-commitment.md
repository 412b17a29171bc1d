# A reproducible struck update was given up

**Found** as a lead by an independent test of storage, by a model that had not written the code, and reproduced on simulated nodes. A host was convicted for a false trace
commitment over a correct update. After the group had lost every disk, the members counted that update as irreproducible, and with it any abandoned commit that had summed it.

**Cause.** A finding is about the whole header. Repair took `false` to mean a fake update, in non-final and in final rounds.

**Fix.** The referee executes such a slot too, and only its refusal makes the update irreproducible. The request says that the header is settled, so it starts no second verdict.
A struck update that read removed data is now given up, instead of being requested without end. A member first checks that it has the deltas of an abandoned base, for which the referee would otherwise wait.

**Cost.** Up to one execution per member for each lost struck fake, and again after a restart. A non-final round with one waits for the referee.

**Test.** `test_a_false_struck_header_is_irreproducible_only_if_its_update_is` in `tests/aggregator/test_group_loss_after_rollback.py`.
