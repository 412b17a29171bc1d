// "Verifying a certificate" of docs/reference/formats.md.
import { decodeRecordFile, ensure, hashValues, isEqual, toHex, verifySigned } from "./primitives.js";

/** Returns the run and the finalization that the bytes of a `certificate.proof` certify. */
export function verifyCertificate(bytes, ownerKey) {
  const [[tag, certificate]] = decodeRecordFile("proof", bytes);
  ensure(tag === "certificate", "the proof file does not hold a certificate");
  return verifyDecodedCertificate(certificate, ownerKey);
}

export function verifyDecodedCertificate([signedManifest, finalization, cosignatures], ownerKey) {
  const run = verifyManifest(signedManifest, ownerKey);
  const [roundNumber, checkpoint, contributionRoot, contributionCount] = finalization;
  const { 5: lineageCount, 7: [logIndex, chainDigest], 9: advisories, 10: notices } = finalization;
  const { orders = [], ancestors: statuses = [] } = Array.isArray(notices) ? { orders: notices } : notices;
  const isWithdrawal = (order) => verifySigned(run.id, "order", order, ownerKey)[1][0] === "withdraw";
  const keyReplacements = orders.filter((order) => !isWithdrawal(order));
  const noticeCount = advisories.length + orders.length - keyReplacements.length;
  verifyCosigned(run, "finalization", [finalization, cosignatures], keyReplacements);
  return {
    run, roundNumber, checkpoint, contributionRoot, contributionCount,
    lineageCount, logIndex, chainDigest, keyReplacements, noticeCount, statuses,
  };
}

export function verifyCosigned(run, domain, [body, cosignatures], keyReplacements) {
  const replicaKeys = replaceKeys(run, keyReplacements);
  const signers = new Set();
  for (const [replicaIndex, signature] of cosignatures) {
    const key = replicaKeys.get(replicaIndex);
    ensure(key, "a cosignature has an unknown replica_index");
    ensure(!signers.has(toHex(key)), `the key of replica ${replicaIndex} cosigned twice`);
    verifySigned(run.id, domain, [body, signature], key);
    signers.add(toHex(key));
  }
  const quorum = Math.floor(replicaKeys.size / 2) + 1;
  ensure(signers.size >= quorum, `expected ${quorum} cosignatures, found ${signers.size}`);
}

/** Without `ownerKey`, the caller must authenticate the run id. */
export function verifyManifest(signedManifest, ownerKey = signedManifest[0][2]) {
  const [manifest] = signedManifest;
  const [version, , manifestOwnerKey, , initialCheckpoint, , replicaKeys, beaconCommitment] = manifest;
  ensure([1, 2, 3].includes(version), "the manifest's format_version is not 1, 2 or 3");
  ensure(isEqual(manifestOwnerKey, ownerKey), "the manifest has another owner_key");
  const id = hashValues("run", manifest);
  verifySigned(id, "manifest", signedManifest, ownerKey);
  const { 8: policy, 9: parent } = manifest;
  const isSelective = policy.includes("selective");
  return { id, version, isSelective, ownerKey, signedManifest, initialCheckpoint, replicaKeys, beaconCommitment, parent };
}

/** Returns the keys by replica index after an action, or undefined if it is no valid change of them. */
export function changeKeys(replicaKeys, [tag, field, key]) {
  if (tag === "change_replicas") return new Map(field.map(({ index, public_key: publicKey }) => [index, publicKey]));
  return tag === "replace_replica_key" && replicaKeys.has(field) ? new Map(replicaKeys).set(field, key) : undefined;
}

function replaceKeys(run, keyReplacements) {
  let replicaKeys = new Map(run.replicaKeys.entries());
  let previousNumber = 0;
  for (const order of keyReplacements) {
    const [sequenceNumber, action] = verifySigned(run.id, "order", order, run.ownerKey);
    replicaKeys = changeKeys(replicaKeys, action);
    ensure(sequenceNumber > previousNumber && replicaKeys, `order ${sequenceNumber} is not a valid key replacement`);
    previousNumber = sequenceNumber;
  }
  return replicaKeys;
}
