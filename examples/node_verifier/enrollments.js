// Which key each participant index has: "Signatures", "Rejected commands" and "Revisions" of docs/reference/formats.md.
import { toHex, verifySigned } from "./primitives.js";

/** Verifies the signatures of an enrollment, and returns its invite's holder. */
function verifyEnrollment(run, [invite, key, inviteKeySignature, participantSignature]) {
  const [[holder, , , inviteKey]] = invite;
  const issuingRunId = holder.run_id ?? run.id;
  const link = holder.link && verifySigned(issuingRunId, "sign-up-link", holder.link, run.ownerKey);
  try {
    verifySigned(issuingRunId, "invite", invite, link?.party?.[0] ?? run.ownerKey);
  } catch (error) {
    if (holder.invite_id || !run.parent) throw error;
    verifySigned(run.parent[0], "invite", invite, run.ownerKey);
  }
  verifySigned(run.id, "redemption", [[holder, key], inviteKeySignature], inviteKey);
  verifySigned(run.id, "redemption", [[holder, key], participantSignature], key);
  return holder;
}

export class Enrollments {
  keysByIndex = new Map();
  #enrolledKeys = new Set();
  #revoked = new Set(); // Participant indexes, and the ids of unredeemed invites and of links.
  #indexesById = new Map();
  #indexesByLink = new Map();
  #inheritedIndexes = new Set();
  #spentIds = new Set();
  #ancestorIds = new Set();
  #nextIndex = 0;
  #run;

  constructor(run) {
    this.#run = run;
  }

  enroll(enrollment) {
    const holder = verifyEnrollment(this.#run, enrollment);
    const [, key] = enrollment;
    const id = holder.invite_id && toHex(holder.invite_id);
    let index = id ? holder.participant_index : holder;
    if (index === undefined) {
      for (index = Math.max(this.#nextIndex, holder.min_index ?? 0); this.#revoked.has(index); ) index++;
    }
    if (this.keysByIndex.has(index) || this.#indexesById.has(id) || this.#enrolledKeys.has(toHex(key))) return;
    if (this.#revoked.has(index) || this.#revoked.has(id)) return;
    if (holder.run_id) {
      const runId = toHex(holder.run_id);
      if (this.#spentIds.has(id) || (runId !== toHex(this.#run.id) && !this.#ancestorIds.has(runId))) return;
    }
    if (holder.link) {
      const [{ link_id: linkId, quota }] = holder.link;
      const indexes = this.#listLinkIndexes(linkId);
      if (this.#revoked.has(toHex(linkId)) || indexes.length >= quota) return;
      indexes.push(index);
      this.#indexesByLink.set(toHex(linkId), indexes);
    }
    this.keysByIndex.set(index, key);
    this.#enrolledKeys.add(toHex(key));
    this.#nextIndex = Math.max(this.#nextIndex, index + 1);
    if (id) this.#indexesById.set(id, index);
  }

  /** Applies an order of any kind. Returns false if these rules reject it. */
  applyOrder(tag, field) {
    if (tag === "revoke") field.forEach((index) => this.#revoked.add(index));
    if (tag === "reinstate") field.forEach((index) => this.#revoked.delete(index));
    if (tag === "reinstate_invites") this.#listSelected(field).forEach((name) => this.#revoked.delete(name));
    if (tag === "revoke_invites") {
      const { participant_indexes: indexes = [], min_assigned_index: min = 0 } = field;
      const isKnown = (index) => index < min || this.keysByIndex.has(index) || this.#inheritedIndexes.has(index);
      if (!indexes.every(isKnown)) return false;
      this.#listSelected(field).forEach((name) => this.#revoked.add(name));
    }
    return tag !== "inherit" || this.#inherit(field);
  }

  #listLinkIndexes(linkId) {
    return this.#indexesByLink.get(toHex(linkId)) ?? [];
  }

  #listSelected({ invite_ids: ids = [], link_ids: linkIds = [], participant_indexes: indexes = [] }) {
    const names = ids.map(toHex).map((id) => this.#indexesById.get(id) ?? id);
    return [...indexes, ...names, ...linkIds.flatMap((linkId) => this.#listLinkIndexes(linkId))];
  }

  #inherit({ keys = [], links = [], revoked_ids: revokedIds = [], run_ids: runIds = [] }) {
    const linkIds = new Set([...this.#indexesByLink.keys(), ...links.map((link) => toHex(link.link_id))]);
    if (this.#ancestorIds.size > 0 || keys.some(([, , linkId]) => linkId && !linkIds.has(toHex(linkId)))) return false;
    linkIds.forEach((linkId) => this.#indexesByLink.set(linkId, this.#indexesByLink.get(linkId) ?? []));
    for (const [index, inviteId, linkId] of keys) {
      this.#inheritedIndexes.add(index);
      this.#nextIndex = Math.max(this.#nextIndex, index + 1);
      if (inviteId) this.#spentIds.add(toHex(inviteId));
      if (linkId) this.#listLinkIndexes(linkId).push(index);
    }
    revokedIds.forEach((id) => this.#revoked.add(toHex(id)));
    runIds.forEach((id) => this.#ancestorIds.add(toHex(id)));
    return true;
  }
}
