// "Hash chain", "Signatures" and "Rejected commands" of docs/reference/formats.md.
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { changeKeys, verifyCosigned, verifyManifest } from "./certificate.js";
import { Enrollments } from "./enrollments.js";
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
  const enrollments = new Enrollments(run);
  const participantKeys = enrollments.keysByIndex;
  let replicaKeys = new Map(run.replicaKeys.entries());
  const learnerKeys = new Map(); // Of the added replicas that have yet to vote, by index.
  let hasEnded = false;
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

  /** Returns false if the ledger rejects it. The voters change by one at a time. */
  function applyKeyChange(action) {
    const keys = changeKeys(replicaKeys, action);
    if (!keys || new Set([...keys.values()].map(toHex)).size < keys.size) return false;
    const listMissing = (left, right) => [...left].filter(([index, key]) => !isEqual(right.get(index) ?? null, key));
    const [added, removed] = [listMissing(keys, replicaKeys), listMissing(replicaKeys, keys)];
    if (action[0] === "replace_replica_key" ? added.length === 0 : added.length + removed.length !== 1) return false;
    if (action[0] === "change_replicas" && listMissing(added, learnerKeys).length > 0) return false;
    added.forEach(([index]) => learnerKeys.delete(index));
    replicaKeys = keys;
    return true;
  }

  const handlersByTag = {
    enroll: (enrollment) => enrollments.enroll(enrollment),
    order(order, logIndex) {
      const [sequenceNumber, action] = verifySigned(run.id, "order", order, run.ownerKey);
      const [tag, ...fields] = action;
      if (sequenceNumber <= lastSequenceNumber || !enrollments.applyOrder(tag, fields[0])) return;
      if (tag === "replace_replica_key" || tag === "change_replicas") {
        if (!applyKeyChange(action)) return;
        keyReplacements.push(order);
      }
      if (tag === "add_node" && fields[0].replica_key) learnerKeys.set(fields[0].id.index, fields[0].replica_key);
      if (tag === "resume" && hasEnded) return;
      hasEnded ||= tag === "end_run" || tag === "hand_over";
      if (tag === "pardon" && run.version > 1) pardonIndexes.add(logIndex);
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
    untried_equivocation: (headers) => headers.forEach(verifyHeader),
    suspicion: (headers) => headers.forEach(verifyHeader),
    variation: verifyHeader,
    recheck: (rechecks) => rechecks.forEach(([header]) => verifyHeader(header)),
    trial: ({ header }) => verifyHeader(header),
    final_audits: ({ targets = [] }) => targets.forEach(({ header }) => verifyHeader(header)),
    profile: (change) => verifyStatement("profile-change", change, change[0].participant_index ?? 0),
    level: (report) => verifyStatement("level-report", report, report[0].participant_index ?? 0),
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
    late_game: (challenge) => handlersByTag.dispute(challenge),
    verdict([header, fraudProofs]) {
      verifyHeader(header);
      handlersByTag.game({ fraud_proofs: fraudProofs });
    },
    game({ fraud_proofs: fraudProofs = [] }) {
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
