"""The Markdown model card that accompanies a fetched checkpoint."""

import json
import re
from collections.abc import Sequence
from dataclasses import replace

from roundledger.protocol.added_data import MAX_WEIGHT_PPM
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.certificates import AncestorStatus, Finalization
from roundledger.protocol.history import Advisory
from roundledger.protocol.losses import DIVERGENCE_NOTE, describe_loss
from roundledger.protocol.node_set import verify_node_orders
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.recipe import LICENSE_NAME, Recipe
from roundledger.verify.checkpoints.checkpoint_files import WEIGHTS_NAME, LoadedCheckpoint
from roundledger.verify.evidence.ancestry import Ancestry
from roundledger.verify.evidence.certificates import VerifiedCertificate

NON_FINAL_WARNING = "Not final: it has no certificate, and an audit can still roll it back."
_END_LINE = "*The run's model card ends here. `roundledger verify` checks nothing below this line.*"
_HUB_NAME = re.compile(r"[A-Za-z0-9][\w.-]*/[A-Za-z0-9][\w.-]*", re.ASCII)
_VERIFY_COMMAND = "roundledger verify . --owner-key KEY"
# In the cards of releases up to 0.3.0.
_FILE_VERIFY_COMMAND = f"roundledger verify {WEIGHTS_NAME} --owner-key KEY"


def describe_advisory(advisory: Advisory) -> str:
    return (
        f"Advisory: the contribution for host {advisory.slot.host_index} in round "
        f"{advisory.slot.round_number} is a proved fake (ledger entry {advisory.log_index})."
    )


def describe_withdrawal(notice: Withdraw) -> str:
    last_round = "on" if notice.last_round is None else f"to {notice.last_round}"
    reason = _format_code(notice.reason)
    text = f"Withdrawn by the owner, from round {notice.first_round} {last_round}: {reason}."
    if notice.recommended_round:
        text += f" Use round {notice.recommended_round}."
    return text + (f" Use run {notice.successor_run_id.hex()}." if notice.successor_run_id else "")


def describe_losses(certificate: VerifiedCertificate | None) -> list[str]:
    attestation = certificate.attestation.body if certificate and certificate.attestation else None
    if attestation is None or not (attestation.loss or attestation.best_loss):
        return []
    return [f"Held-out loss: {describe_loss(attestation.loss, attestation.best_loss)}."]


def describe_ending(certificate: VerifiedCertificate | None) -> list[str]:
    """Return what the owner has signed about the end of the run, beyond the certificate."""
    if certificate is None:
        return []
    stated = certificate.finalization
    advisories, withdrawals = certificate.list_advisories(), certificate.list_withdrawals()
    sentences = [
        *(describe_advisory(item) for item in advisories if item not in stated.advisories),
        *(describe_withdrawal(item) for item in withdrawals if item not in stated.withdrawals),
    ]
    if certificate.has_voided_passes:
        sentences.append("A later conviction has voided some of the counted audits.")
    if closing := certificate.closing:
        sentences.append(
            f"The owner has closed this run ({closing.body.reason}) after round "
            f"{closing.body.final_round}, and lists no other advisory for this round."
        )
    if urls := " or ".join(map(_format_code, certificate.successor_urls)):
        sentences.append(
            f"This run has ended. Its successor, at {urls}, has any later checkpoints."
        )
    return sentences


def describe_first_fake(advisories: Sequence[Advisory]) -> str:
    return f"round {min(item.slot.round_number for item in advisories)} holds a proved fake"


def describe_audits(finalization: Finalization) -> list[str]:
    """Return one sentence per fact that bears on whether the lineage holds a fake."""
    total, reexecuted = (
        finalization.lineage_contribution_count,
        finalization.lineage_reexecuted_count,
    )
    # Rounding down never shows 100% for a lineage with unaudited work.
    percent = 1000 * reexecuted // total / 10 if total else 100
    sentences = [f"Audits re-executed {reexecuted:,} of {total:,} contributions ({percent:g}%)."]
    if count := finalization.unaudited_convicted_count:
        sentences.append(f"Keys that were convicted later made {count:,} unaudited contributions.")
    return [
        *sentences,
        *map(describe_advisory, finalization.advisories),
        *map(describe_withdrawal, finalization.withdrawals),
    ]


def describe_false_passers(status: AncestorStatus) -> str:
    return (
        f"{status.false_passer_count:,} of its keys signed a false pass that only a later run has "
        "logged, and its counts still include their passes."
    )


def _describe_logged(status: AncestorStatus, stated: Finalization | None) -> list[str]:
    """Leave out what the ancestor's own certificate has `stated`."""
    advisories, withdrawals = (stated.advisories, stated.withdrawals) if stated else ((), [])
    sentences = [
        *(describe_advisory(item) for item in status.advisories if item not in advisories),
        *(describe_withdrawal(item) for item in status.withdrawals if item not in withdrawals),
    ]
    if status.unaudited_count != (stated.unaudited_count if stated else None):
        sentences.append(f"Up to {status.unaudited_count:,} contributions are unaudited.")
    if status.false_passer_count:
        sentences.append(describe_false_passers(status))
    return [*sentences, *(["It is closed to challenges."] if status.is_closed else [])]


def describe_ancestry(ancestry: Ancestry) -> list[str]:
    sentences = [
        f"Ancestor run {item.run.run_id.hex()}, to round {item.finalization.round_number}: {text}"
        for item in ancestry.certificates
        for text in describe_audits(item.finalization)
    ]
    finalizations, statuses = ancestry.get_finalizations(), ancestry.list_statuses()
    sentences += (
        f"Ancestor run {item.run_id.hex()}, to round {item.round_number}: {text}"
        for item in statuses
        for text in _describe_logged(item, finalizations.get(item.run_id))
    )
    known_ids = [item.run_id for item in statuses]
    if (link := ancestry.unchecked) and link.run_id in known_ids:
        sentences.append(
            f"Ancestor run {link.run_id.hex()} did not confirm that, and can have a newer advisory."
        )
    elif link:
        sentences.append(
            f"This does not account for ancestor run {link.run_id.hex()}. Its round "
            f"{link.round_number} had {link.unaudited_count:,} unaudited contributions when it was "
            "downloaded, and can have an advisory by now."
        )
    return sentences


def _format_code(value: object) -> str:
    """Return `value` as a code span that its own characters cannot end or disguise."""
    text = "".join(
        character if character.isprintable() else json.dumps(character)[1:-1]
        for character in json.dumps(value, ensure_ascii=False, sort_keys=True)
    )
    text = text.replace("`", r"\u0060").replace("|", r"\u007c")
    return f"`{text}`"


def _describe_attestation(certificate: VerifiedCertificate) -> list[str]:
    """`verify` compares cards, so that of a file without an attestation must never change."""
    if certificate.attestation is None:
        return []
    return [
        f"No other advisory existed at ledger entry {certificate.attestation.body.log_index}.",
        *describe_losses(certificate),
    ]


def _describe_ancestors(loaded: LoadedCheckpoint) -> list[str]:
    """`verify` compares cards, so this uses only what the checkpoint's file holds."""
    logged = loaded.certificate.list_logged_ancestors() if loaded.certificate else ()
    stored = Ancestry(loaded.ancestry.certificates, logged=logged)
    stored = stored.add_closings(loaded.run.manifest, loaded.ancestry.closings)
    if statuses := stored.list_statuses():
        is_closed = not statuses[-1].parent and all(item.is_closed for item in statuses)
        notes = [] if is_closed else ["An ancestor can have a newer advisory by now."]
        return [*describe_ancestry(replace(stored, unchecked=statuses[-1].parent)), *notes]
    if loaded.certificate and loaded.certificate.attestation:
        return describe_ancestry(Ancestry(unchecked=loaded.run.manifest.parent))
    return []


def _describe_trust(loaded: LoadedCheckpoint, notices: Sequence[str]) -> list[str]:
    if loaded.certificate is None:
        sentences = (*notices, *_describe_ancestors(loaded))
        return [f"**{NON_FINAL_WARNING}**", *(f"- {sentence}" for sentence in sentences)]
    finalization = loaded.certificate.finalization
    voters = verify_node_orders(loaded.run, finalization.key_replacements).voters
    return [
        f"Final: cosigned by {len(loaded.certificate.certificate.cosignatures)} of "
        f"{len(voters)} replicas, as of ledger entry "
        f"{finalization.as_of.log_index}.",
        "",
        *(f"- {sentence}" for sentence in describe_audits(finalization)),
        *(f"- {sentence}" for sentence in _describe_attestation(loaded.certificate)),
        *(f"- {sentence}" for sentence in _describe_ancestors(loaded)),
        *(f"- {sentence}" for sentence in describe_ending(loaded.certificate)),
        "",
        "A contribution that nobody re-executed can be a fake. Obtain the owner's key from the",
        "owner, and add `--url` to look for newer advisories:",
        "",
        f"    {_VERIFY_COMMAND}",
    ]


def is_model_card(text: str, loaded: LoadedCheckpoint) -> bool:
    """Return whether `fetch` of any release, on any Python, wrote `text` for `loaded`."""
    cards = [_format_body(loaded)]
    attestation = loaded.get_certificate().attestation
    if attestation and (loss := attestation.body.loss):
        description = describe_loss(loss, attestation.body.best_loss)
        if loss.exceeds_best(attestation.body.best_loss):
            # Release 0.2.0 also compared the loss with that of a later round.
            released = description.removesuffix(DIVERGENCE_NOTE) + DIVERGENCE_NOTE
            cards.append(
                cards[0].replace(f"- Held-out loss: {description}", f"- Held-out loss: {released}")
            )
    # Releases up to 0.4.0 omit the amended steps.
    rows = _format_rows(_describe_step_changes(loaded.get_certificate().finalization))
    cards += [card.replace("".join(f"{row}\n" for row in rows), "") for card in cards]
    cards += [card.replace(_VERIFY_COMMAND, _FILE_VERIFY_COMMAND) for card in cards]
    # Line breaks and indentation have a meaning in YAML. Cards up to release 0.3.0 have none.
    metadata = _format_hub_metadata(loaded.run.manifest.recipe)
    text = text.replace("\r\n", "\n").removeprefix(metadata).rstrip().removesuffix(_END_LINE)
    return _split_escaped(text) in map(_split_escaped, cards)


def _split_escaped(text: str) -> list[str]:
    """Which characters `_format_code` escapes depends on the interpreter's version of Unicode."""
    return [
        "".join(item if item.isascii() else json.dumps(item)[1:-1] for item in word)
        for word in text.split()
    ]


def split_additions(text: str) -> tuple[str, str]:
    """Return the card as `fetch` wrote it, and the text that a publisher has appended."""
    # A run's name can have the same words, but never at the start of a line.
    card, end_line, additions = text.partition(f"\n{_END_LINE}")
    return card + end_line, additions


def _format_hub_metadata(recipe: Recipe) -> str:
    """Return the YAML header that the Hugging Face Hub reads, for a model of Transformers."""
    if not (names := [file.name for file in recipe.files]):
        return ""
    lines = ["library_name: transformers", "pipeline_tag: text-generation", "tags: [roundledger]"]
    if _HUB_NAME.fullmatch(recipe.base_model):
        lines.append(f"base_model: {recipe.base_model}")
    if LICENSE_NAME in names:
        lines += [
            "license: other",
            "license_name: see-license-file",
            f"license_link: {LICENSE_NAME}",
        ]
    return "\n".join(["---", *lines, "---", ""])


def format_model_card(loaded: LoadedCheckpoint, notices: Sequence[str] = ()) -> str:
    """`notices` describes the advisories of a round that has no certificate to hold them."""
    body, metadata = _format_body(loaded, notices), _format_hub_metadata(loaded.run.manifest.recipe)
    return f"{metadata}\n{body}\n{_END_LINE}\n" if metadata else body


def _describe_additions(finalization: Finalization) -> dict[str, str]:
    return {
        f"Added dataset {added.index}": (
            f"{added.spec.byte_count:,} bytes, root {added.spec.root.hex()}, weight "
            f"{added.weight_ppm / MAX_WEIGHT_PPM:g} from round {item.first_round} on"
        )
        for item in finalization.additions
        if (added := item.change.dataset)
    }


def _describe_step_changes(finalization: Finalization) -> dict[str, str]:
    """Of the amendments with one first round, the last sets each value."""
    values_by_round: dict[int, dict[str, int]] = {}
    for item in finalization.additions:
        for name in LOCAL_STEPS, "upper_step_factor":
            if value := getattr(item.change, name):
                values_by_round.setdefault(item.first_round, {})[name] = value
    return {
        f"Amended from round {number} on": ", ".join(f"`{i}` is {values[i]}" for i in values)
        for number, values in values_by_round.items()
    }


def _format_rows(facts: dict[str, str]) -> list[str]:
    return [f"| {name} | {value} |" for name, value in facts.items()]


def _format_body(loaded: LoadedCheckpoint, notices: Sequence[str] = ()) -> str:
    manifest = loaded.run.manifest
    recipe = manifest.recipe
    facts = {
        "Run name": _format_code(manifest.name),
        "Run id": loaded.run.run_id.hex(),
        "Owner key": manifest.owner_key.hex(),
        "Checkpoint digest": loaded.checkpoint.compute_digest().hex(),
        "Weights digest": loaded.weights.digest.hex(),
        "Program": f"{_format_code(recipe.program.name)}, version {recipe.program.version}",
        "Settings": _format_code(recipe.program.settings),
        "Parameters": f"{recipe.parameter_count:,}, as float32 multiples of 2^-16",
        "Dataset": f"{recipe.dataset.byte_count:,} bytes, root {recipe.dataset.root.hex()}",
    }
    if loaded.certificate:
        facts |= _describe_additions(loaded.certificate.finalization)
        facts |= _describe_step_changes(loaded.certificate.finalization)
    if recipe.base_model:
        facts["Base model"] = f"{_format_code(recipe.base_model)}, whose training no audit covers"
    if any(file.name == LICENSE_NAME for file in recipe.files):
        facts["Licence"] = f"[{LICENSE_NAME}]({LICENSE_NAME})"
    if parent := manifest.parent:
        facts["Continues"] = (
            f"round {parent.round_number} of run {parent.run_id.hex()}, whose "
            f"{parent.unaudited_count:,} unaudited contributions are not counted below"
        )
    lines = [
        f"# Checkpoint of round {loaded.round_number}",
        "",
        "| Field | Value |",
        "|---|---|",
        *_format_rows(facts),
        "",
        "## Trust",
        "",
        *_describe_trust(loaded, notices),
    ]
    return "\n".join(lines) + "\n"
