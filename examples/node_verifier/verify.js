// Verifies a certificate, or an export's certificate and ledger, given the owner's public key.
import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { readAncestors } from "./ancestors.js";
import { verifyCertificate } from "./certificate.js";
import { findContributions } from "./contributions.js";
import { computeChainDigest, decodeCommands, readConvictions, readEntries, verifySignatures } from "./ledger.js";
import { computeRoot, decodeRecordFile, ensure, hashCheckpoint, isEqual, toHex } from "./primitives.js";
import { findFinalRounds } from "./rounds.js";

function ensureCertified(name, actual, certified) {
  ensure(isEqual(actual, certified), `the export and the certificate differ in ${name}`);
}

function verifyExport(directory, ownerKey) {
  const certificate = verifyCertificate(readFileSync(join(directory, "certificate.proof")), ownerKey);
  const { run } = certificate;
  const manifestBytes = readFileSync(join(directory, "manifest.bin"));
  const [manifest] = decodeRecordFile("export", manifestBytes, [1, 2, 3]);
  ensureCertified("manifest", manifest, run.signedManifest);

  const entries = readEntries(directory, certificate.logIndex);
  ensureCertified("chain_digest", computeChainDigest(run.id, entries), certificate.chainDigest);
  const commands = decodeCommands(entries);
  const { keyReplacements, pardonIndexes } = verifySignatures(run, commands);
  ensureCertified("key_replacements", keyReplacements, certificate.keyReplacements);

  const { finalizeIndexes, checkpoint } = findFinalRounds(run, commands, certificate.roundNumber);
  ensureCertified("checkpoint", checkpoint, certificate.checkpoint);
  const periods = readConvictions(directory, entries.length);
  const finalRounds = findContributions(run, commands, finalizeIndexes, pardonIndexes, periods);
  const headerDigests = finalRounds.at(-1) ?? [];
  ensureCertified("contribution_root", computeRoot(headerDigests), certificate.contributionRoot);
  ensureCertified("contribution_count", headerDigests.length, certificate.contributionCount);
  ensureCertified("lineage_contribution_count", finalRounds.flat().length, certificate.lineageCount);
  console.log(`ledger: ${entries.length} entries, ${certificate.lineageCount} final contributions`);
  return { ...certificate, ancestors: readAncestors(join(directory, "ancestors.bin"), run) };
}

const [path, ownerKeyText = ""] = process.argv.slice(2);
if (!/^[0-9a-f]{64}$/i.test(ownerKeyText.trim())) {
  console.error("usage: node verify.js EXPORT_DIRECTORY|CERTIFICATE OWNER_KEY (64 hexadecimal digits)");
  process.exit(2);
}
try {
  const ownerKey = Buffer.from(ownerKeyText.trim(), "hex");
  const { run, roundNumber, checkpoint, noticeCount, statuses, ancestors = [] } = statSync(path).isDirectory()
    ? verifyExport(path, ownerKey)
    : verifyCertificate(readFileSync(path), ownerKey);
  console.log(`run: ${toHex(run.id)}`);
  console.log(`final round: ${roundNumber}`);
  console.log(`checkpoint digest: ${toHex(hashCheckpoint(checkpoint))}`);
  // By ancestor, nearest first: the counts of its stored certificate and of each logged status.
  const counts = ancestors.map((item) => item.noticeCount);
  [statuses, ...ancestors.map((item) => item.statuses)].forEach((list, depth) =>
    list.forEach(({ advisories = [], withdrawals = [] }, offset) => {
      counts[depth + offset] = Math.max(counts[depth + offset] ?? 0, advisories.length + withdrawals.length);
    }),
  );
  let { parent } = ancestors.at(-1)?.run ?? run;
  for (const status of statuses.slice(ancestors.length)) {
    if (!status.is_closed) break;
    ({ parent } = status);
  }
  if (parent) console.log(`not checked: ancestor run ${toHex(parent[0])}`);
  const totalCount = counts.reduce((sum, count) => sum + count, noticeCount);
  if (totalCount > 0) {
    console.log(`advisories and withdrawals: ${totalCount}`);
    process.exit(3);
  }
} catch (error) {
  console.error(`verification failed: ${error.message}`);
  process.exit(1);
}
