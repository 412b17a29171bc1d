// "Hash chain", "Signatures" and "Rejected commands" of docs/reference/formats.md.
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { verifyCosigned, verifyManifest } from "./certificate.js";
import { decode, decodeRecordFile, ensure, hashBytes, isEqual, toHex, verifySigned } from "./primitives.js";

export function readEntries(exportDirectory, entryCount) {
  const entries = [];
  while (entries.length < entryCount) {
    const path = join(exportDirectory, "ledger", `${String(entries.length + 1).padStart(12, "0")}.bin`);
    const [segment] = decodeRecordFile("ledger", readFileSync(path));
    ensure(segment.length > 0, `${path} has no entries`);
    for (const entry of segment) entries.push(entry);
  }
  return entries.slice(0, entryCount);
}

/** Returns the periods of `convictions.bin`, or undefined if they do not reach `entryCount`. */
export function readConvictions(exportDirectory, entryCount) {
  const path = join(exportDirectory, "convictions.bin");
  const [logIndex, periods] = existsSync(path) ? decodeRecordFile("convictions", readFileSync(path)) : [0];
  return logIndex >= entryCount ? periods : undefined;
}

export const computeChainDigest = (runId, entries) =>
  entries.reduce((link, entry) => hashBytes("chain", link, entry), runId);

/** Returns the commands by log index, without the empty entries. */
export const decodeCommands = (entries) =>
  new Map(entries.flatMap((entry, index) => (entry.length ? [[index + 1, decode(entry)[1]]] : [])));

/** Verifies every signature. Returns the effective key replacements and pardons, and the beacon value. */
export function verifySignatures(run, commands) {
  const participantKeys = new Map();
  const enrolledKeys = new Set();
  const revoked = new Set(); // Participant indexes, and the ids of unredeemed invites.
  const indexesById = new Map();
  let nextIndex = 0;
  const replicaKeys = [...run.replicaKeys];
  const keyReplacements = [];
  const pardonIndexes = new Set();
  let lastSequenceNumber = 0;
  let ownerCommitment = run.beaconCommitment;
  let beaconValue = ownerCommitment;
  const usedCommitments = new Set([toHex(beaconValue)]);

  function verifyStatement(domain, signed, signerIndex) {
    ensure(participantKeys.has(signerIndex), `participant ${signerIndex} is not enrolled`);
    verifySigned(run.id, domain, signed, participantKeys.get(signerIndex));
  }

  function verifyHeader(header) {
    const [[, executorIndex]] = header;
    verifyStatement("header", header, executorIndex);
  }

  const handlersByTag = {
    enroll([invite, key, inviteKeySignature, participantSignature]) {
      const [holder, , , inviteKey] = verifySigned(run.id, "invite", invite, run.ownerKey);
      verifySigned(run.id, "redemption", [[holder, key], inviteKeySignature], inviteKey);
      verifySigned(run.id, "redemption", [[holder, key], participantSignature], key);
      const id = holder.invite_id && toHex(holder.invite_id);
      let index = id ? holder.participant_index : holder;
      if (index === undefined) for (index = Math.max(nextIndex, holder.min_index ?? 0); revoked.has(index); ) index++;
      if (participantKeys.has(index) || indexesById.has(id) || enrolledKeys.has(toHex(key))) return;
      if (revoked.has(index) || revoked.has(id)) return;
      participantKeys.set(index, key);
      enrolledKeys.add(toHex(key));
      nextIndex = Math.max(nextIndex, index + 1);
      if (id) indexesById.set(id, index);
    },
    order(order, logIndex) {
      const [sequenceNumber, [tag, ...fields]] = verifySigned(run.id, "order", order, run.ownerKey);
      if (sequenceNumber <= lastSequenceNumber) return;
      if (tag === "replace_replica_key") {
        const [replicaIndex, key] = fields;
        if (replicaIndex >= replicaKeys.length || replicaKeys.some((other) => isEqual(other, key))) return;
        replicaKeys[replicaIndex] = key;
        keyReplacements.push(order);
      }
      if (tag === "pardon" && run.version > 1) pardonIndexes.add(logIndex);
      if (tag === "revoke") fields[0].forEach((index) => revoked.add(index));
      if (tag === "reinstate") fields[0].forEach((index) => revoked.delete(index));
      if (tag === "revoke_invites" || tag === "reinstate_invites") {
        const { invite_ids: ids = [], participant_indexes: indexes = [], min_assigned_index: min = 0 } = fields[0];
        const names = [...indexes, ...ids.map(toHex).map((id) => indexesById.get(id) ?? id)];
        if (tag === "reinstate_invites") names.forEach((name) => revoked.delete(name));
        else if (indexes.some((index) => index >= min && !participantKeys.has(index))) return;
        else names.forEach((name) => revoked.add(name));
      }
      if (tag === "replace_beacon") {
        if (usedCommitments.has(toHex(fields[0]))) return;
        [ownerCommitment] = fields;
        beaconValue = ownerCommitment;
        usedCommitments.add(toHex(beaconValue));
      }
      lastSequenceNumber = sequenceNumber;
    },
    revision: (number) => ensure([1, 2, 3].includes(number), `revision ${number} of the rules is unknown`),
    report({ manifest, notice }) {
      verifyCosigned(verifyManifest(manifest), "verdict-notice", notice, notice[0].key_replacements ?? []);
    },
    closing(closing) {
      const closedRun = verifyManifest(closing[0].certificate[0]);
      verifySigned(closedRun.id, "closing", closing, closedRun.ownerKey);
    },
    beacon(value) {
      if (isEqual(hashBytes("beacon", value), beaconValue)) beaconValue = value;
    },
    renew_beacon(parentCommitment, _derivation, commitment) {
      if (run.version > 1 && isEqual(parentCommitment, ownerCommitment)) beaconValue = commitment;
    },
    accept: (headers) => headers.forEach(verifyHeader),
    equivocation: (headers) => headers.forEach(verifyHeader),
    suspicion: (headers) => headers.forEach(verifyHeader),
    variation: verifyHeader,
    recheck: (rechecks) => rechecks.forEach(([header]) => verifyHeader(header)),
    passes(passes) {
      for (const pass of passes) {
        const [[auditorIndex]] = pass;
        verifyStatement("audit-pass", pass, auditorIndex);
      }
    },
    dispute(challenge) {
      const [[challengerIndex, header]] = challenge;
      verifyStatement("challenge", challenge, challengerIndex);
      verifyHeader(header);
    },
    confirm: (challenge) => handlersByTag.dispute(challenge),
    verdict([header, fraudProofs]) {
      verifyHeader(header);
      for (const [, , claim] of fraudProofs) {
        const [[partyIndex]] = claim;
        verifyStatement("trace-claim", claim, partyIndex);
      }
    },
  };

  for (const [logIndex, [tag, ...fields]] of commands) {
    try {
      handlersByTag[tag]?.(...fields, logIndex);
    } catch (error) {
      throw new Error(`entry ${logIndex}: ${error.message}`);
    }
  }
  return { keyReplacements, pardonIndexes, beaconValue };
}
