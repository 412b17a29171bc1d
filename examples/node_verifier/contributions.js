// "Contributions" of docs/reference/formats.md.
import { computeRoot, ensure, hashValues, isEqual, toHex } from "./primitives.js";
import { buildCheckpoint, followReference } from "./rounds.js";

const getHostIndex = ([[, , hostIndex]]) => hostIndex;

/**
 * Returns the header digests of each final round, in increasing order of host index.
 * Without the `periods` of `convictions.bin`, it assumes that all evidence and all pardons took effect.
 */
export function findContributions(run, commands, finalizeIndexes, pardonIndexes, periods) {
  const finalRounds = [];
  const rounds = new Map(); // The non-final rounds, by number.
  const checkpoints = [run.initialCheckpoint];
  const convicted = new Set();
  const auditsByDigest = new Map();
  let head = 0;
  let nextContributionId = 0;

  const hashHeader = (header) => hashValues("header-digest", run.id, header);
  const isConvicted = (header) => convicted.has(getHostIndex(header)) || convicted.has(header[1]);

  function getAudits(headerDigest) {
    const key = toHex(headerDigest);
    if (!auditsByDigest.has(key)) auditsByDigest.set(key, { auditorIndexes: new Set(), challenges: [] });
    return auditsByDigest.get(key);
  }

  /** Strikes the headers that satisfy `isStruck`, and taints what rests on those that are `isFalse`. */
  function rollBack(logIndex, isStruck, isFalse) {
    const fakes = [];
    let isAffected = false;
    let isTainted = false;
    for (const round of rounds.values()) {
      const { openIndex } = round;
      isTainted ||= fakes.some((fake) => fake.acceptIndex < openIndex && openIndex < fake.strikeIndex);
      const struck = [...round.records.values()].filter(({ header }) => isStruck(header));
      for (const record of struck) {
        round.records.delete(getHostIndex(record.header));
        round.struck.push({ ...record, strikeIndex: logIndex });
      }
      fakes.push(...round.struck.filter((record) => run.version > 1 && isFalse(record.header, record)));
      isAffected ||= (isTainted || struck.length > 0) && round.phase !== "abandoned";
      if (!isAffected) continue;
      head = Math.min(head, round.number - 1);
      round.voidIndex = logIndex;
      round.phase = run.isSelective && !isTainted && round.phase !== "abandoned" ? "open" : "abandoned";
    }
  }

  function convictParticipants(indexes, logIndex, isFalse = () => false) {
    const listed = periods?.filter(([, convictionIndex]) => convictionIndex === logIndex);
    (listed?.map(([index]) => index) ?? indexes).forEach((index) => convicted.add(index));
    rollBack(logIndex, isConvicted, isFalse);
  }

  function pardonParticipants(indexes, logIndex) {
    const listed = periods?.filter(([, , pardonIndex]) => pardonIndex === logIndex);
    for (const index of listed?.map(([index]) => index) ?? indexes) {
      convicted.delete(index);
      auditsByDigest.forEach(({ auditorIndexes }) => auditorIndexes.delete(index));
    }
  }

  const handlersByTag = {
    open([number], logIndex) {
      if (number !== head + 1) return;
      const base = computeRoot(checkpoints[head][0]);
      const previous = rounds.get(number);
      const records = previous && isEqual(previous.base, base) ? previous.records : new Map();
      const struck = previous?.struck ?? [];
      const { hosts, removedHosts } = previous ?? { hosts: new Set(), removedHosts: new Set() };
      const indexes = { openIndex: logIndex, voidIndex: 0 };
      rounds.set(number, { number, phase: "open", base, records, struck, hosts, removedHosts, ...indexes });
    },
    accept([headers], logIndex) {
      for (const [header] of headers) {
        const [[number, base, hostIndex]] = header;
        const round = rounds.get(number);
        if (round?.phase !== "open" || !isEqual(base, round.base)) continue;
        if (round.records.has(hostIndex) || round.removedHosts.has(hostIndex) || isConvicted(header)) continue;
        round.hosts.add(hostIndex);
        round.records.set(hostIndex, { header, acceptIndex: logIndex, id: nextContributionId++ });
      }
    },
    commit([sealIndex, results]) {
      const round = rounds.get(head + 1);
      if (round?.phase !== "open" || sealIndex < round.voidIndex) return;
      if (followReference(commands, sealIndex, "seal") !== round.openIndex) return;
      if (results.length !== run.initialCheckpoint[0].length) return;
      round.phase = "committed";
      checkpoints[++head] = buildCheckpoint(results);
    },
    finalize(_, logIndex) {
      if (!finalizeIndexes.has(logIndex)) return;
      const number = finalRounds.length + 1;
      ensure(number <= head, `entry ${logIndex} finalizes round ${number}, which is not committed`);
      const sorted = [...rounds.get(number).records].sort(([left], [right]) => left - right);
      finalRounds.push(sorted.map(([, { header }]) => hashHeader(header)));
      rounds.delete(number);
    },
    order: ([[[, [, indexes]]]], logIndex) => pardonParticipants(pardonIndexes.has(logIndex) ? indexes : [], logIndex),
    start_probation: (_, logIndex) => pardonParticipants([], logIndex),
    // A related run's verdict convicts at one of these three, which only `periods` tells.
    report: (_, logIndex) => convictParticipants([], logIndex),
    closing: (_, logIndex) => convictParticipants([], logIndex),
    enroll: (_, logIndex) => convictParticipants([], logIndex),
    passes([passes]) {
      for (const [[auditorIndex, , digest]] of passes) getAudits(digest).auditorIndexes.add(auditorIndex);
    },
    dispute([[challenge]]) {
      const [challengerIndex, [header], result] = challenge;
      getAudits(hashHeader(header)).challenges.push({ challengerIndex, result });
    },
    confirm([[[, [header]]]]) {
      getAudits(hashHeader(header)).challenges = [];
    },
    equivocation([[[first], [second]]], logIndex) {
      const [slot, executorIndex] = first;
      if (isEqual([slot, executorIndex], second.slice(0, 2)) && !isEqual(first, second)) {
        convictParticipants([executorIndex], logIndex);
      }
    },
    untried_equivocation: (fields, logIndex) => handlersByTag.equivocation(fields, logIndex),
    presume([{ contribution_ids: ids = [] }], logIndex) {
      const isPresumed = (header, { id }) => ids.includes(id) && !getAudits(hashHeader(header)).isReexecuted;
      rollBack(logIndex, () => false, isPresumed);
    },
    variation([[[slot]]], logIndex) {
      const isVarying = ([otherSlot]) => isEqual(otherSlot, slot);
      const [number, base, hostIndex] = slot;
      const round = rounds.get(number);
      if (round?.hosts.has(hostIndex) && isEqual(base, round.base)) round.removedHosts.add(hostIndex);
      rollBack(logIndex, isVarying, isVarying);
    },
    verdict([[[header], fraudProofs, reexecution]], logIndex) {
      const [, executorIndex, ...headerResult] = header;
      const audits = getAudits(hashHeader(header));
      const indexes = fraudProofs.map(([, , [[partyIndex]]]) => partyIndex);
      audits.isReexecuted ||= Boolean(reexecution);
      const isFake = reexecution && !isEqual(reexecution, headerResult);
      if (isFake) indexes.push(executorIndex, ...audits.auditorIndexes);
      for (const { challengerIndex, result } of reexecution ? audits.challenges.splice(0) : []) {
        if (!isEqual(reexecution, result)) indexes.push(challengerIndex);
      }
      convictParticipants(indexes, logIndex, (other) => isFake && isEqual(other, header));
    },
  };

  for (const [logIndex, [tag, ...fields]] of commands) handlersByTag[tag]?.(fields, logIndex);
  return finalRounds;
}
