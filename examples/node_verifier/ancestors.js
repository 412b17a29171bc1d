// The certificates of the runs that an export's run continues.
import { existsSync, readFileSync } from "node:fs";
import { verifyDecodedCertificate } from "./certificate.js";
import { decodeRecordFile, ensure, hashCheckpoint, isEqual } from "./primitives.js";

/** Returns the verified certificates in `path`, nearest first. A run id authenticates an owner's key. */
export function readAncestors(path, run) {
  const [certificates] = existsSync(path) ? decodeRecordFile("ancestors", readFileSync(path)) : [[]];
  return certificates.map((item) => {
    const [[[, , ownerKey]]] = item;
    const ancestor = verifyDecodedCertificate(item, ownerKey);
    const link = [ancestor.run.id, ancestor.roundNumber, hashCheckpoint(ancestor.checkpoint)];
    ensure(run.parent && isEqual(link, run.parent.slice(0, 3)), "a certificate is not that of the next ancestor");
    run = ancestor.run;
    return ancestor;
  });
}
