// The list of rounds, and the page of one round.

import { RequestError, fetchIncidents, fetchRounds, getLastOpenedRound } from "./api.js";
import {
  NO_VALUE,
  PAGE_SIZE,
  checkOffset,
  createBadge,
  createCode,
  createDetails,
  createElement,
  createInlineList,
  createLink,
  createNote,
  createPager,
  createParticipantLink,
  createRoundLink,
  createSection,
  createShare,
  createTable,
  formatCount,
  formatLoss,
  formatName,
} from "./elements.js";
import {
  createAdvisorySection,
  createAncestorSection,
  createWithdrawalSection,
  createConvictionTable,
  filterWithdrawals,
  isOfRelatedRun,
  findRollbackRanges,
  listObjections,
} from "./dispute_pages.js";
import { countGraphRounds, createLineageSection } from "./lineage_graph.js";

const createReexecutedShare = (round) =>
  createShare(round.reexecuted_count, round.contribution_count);

export function createRoundTable(rounds, incidents) {
  return createTable(rounds.toReversed(), "No round has opened.", {
    Round: (round) => createRoundLink(round.round_number),
    Phase: ({ phase, round_number: number }) =>
      createInlineList(
        createBadge(phase),
        listObjections(incidents, number).map((label) => createBadge(label, "failed")),
      ),
    Contributions: (round) => formatCount(round.contribution_count),
    "Re-executed": createReexecutedShare,
    Loss: (round) => formatLoss(round.loss_micronats),
    Checkpoint: (round) => createCode(round.checkpoint_digest?.slice(0, 12)),
  });
}

function createAuditState(slot, advisories) {
  const isSameSlot = ({ slot: other }) =>
    other.round_number === slot.round_number && other.host_index === slot.host_index;
  const [advisory, audit] = [advisories.find(isSameSlot), slot.pending_audit];
  if (advisory) {
    return createLink(`disputes/${advisory.log_index}`, createBadge("proved fake", "failed"));
  }
  if (slot.is_reexecuted) return createBadge("re-executed");
  if (!audit && slot.auditor_indexes.length === 0) return createBadge("unaudited");
  if (!audit) return createBadge("pass does not stand", "delayed");
  const assignee = audit.assignee_index === null ? "unassigned" : `auditor ${audit.assignee_index}`;
  const note = createNote(`${formatName(audit.reason)}, ${assignee}`);
  return createInlineList(createBadge("auditing"), note);
}

function createAuditorList(slot) {
  if (slot.auditor_indexes.length === 0) return slot.is_reexecuted ? "referee" : NO_VALUE;
  return createInlineList(slot.auditor_indexes.map(createParticipantLink));
}

export function createSlotTable(slots, advisories, emptyText, firstColumn) {
  return createTable(slots, emptyText, {
    ...firstColumn,
    Executor: ({ executor_index: executor, host_index: host }) =>
      executor === host ? "host" : ["substitute ", createParticipantLink(executor)],
    "Accepted at log index": (slot) => formatCount(slot.accept_index),
    Audit: (slot) => createAuditState(slot, advisories),
    "Passed by": createAuditorList,
  });
}

function createStruckSection(struck) {
  const findings = {
    false: ["proved fake", "failed"],
    correct: ["correct", "active"],
    presumed_false: ["presumed fake", "failed"],
    varying: ["result varies", "delayed"],
    null: ["awaits the referee", "auditing"],
  };
  const table = createTable(struck, "", {
    Host: (item) => createParticipantLink(item.header.body.slot.host_index),
    Executor: (item) => createParticipantLink(item.header.body.executor_index),
    "Struck at log index": (item) =>
      createLink(`disputes/${item.strike_index}`, formatCount(item.strike_index)),
    "Referee's finding": (item) => createBadge(...findings[item.finding]),
  });
  const aside = createNote("They are not part of this round's checkpoint.");
  return struck.length > 0 && createSection("Struck contributions", { aside }, table);
}

function createRollbackSection(number, incidents, policy) {
  const rows = incidents.rollbacks.flatMap((rollback) =>
    findRollbackRanges(rollback, incidents, policy)
      .filter(({ first, last }) => first <= number && number <= last)
      .map(({ effect }) => ({ ...rollback, effect })),
  );
  const table = createTable(rows, "", {
    Epoch: (row) => row.epoch,
    "This round was": (row) => row.effect,
    Evidence: (row) => createLink(`disputes/${row.log_index}`, `log index ${row.log_index}`),
  });
  return rows.length > 0 && createSection("Rollbacks", {}, table);
}

function describeBase({ base_digest: base, commit }) {
  if (!commit || commit.parent_digest === base) return { "Base weights": createCode(base) };
  const note = "The updates were computed on the base before a rollback, and added to this parent.";
  return {
    "Base weights": createCode(base),
    "Parent weights": createInlineList(createCode(commit.parent_digest), createNote(note)),
  };
}

export async function renderRounds({ read, status, offset }) {
  const roundCount = getLastOpenedRound(status);
  checkOffset(offset, roundCount, "rounds");
  const [rounds, incidents] = await Promise.all([
    fetchRounds(read, roundCount - offset - PAGE_SIZE + 1, roundCount - offset),
    fetchIncidents(read),
  ]);
  const aside = createPager("rounds", offset, roundCount);
  return [createSection("Rounds", { aside }, createRoundTable(rounds, incidents))];
}

export async function renderRound({ read, status, manifest, offset, number }) {
  if (number === 0) {
    throw new RequestError({ code: "not_found", message: "there is no round 0; the first is 1" });
  }
  const graphCount = countGraphRounds();
  const centredEnd = Math.max(graphCount, number + Math.floor(graphCount / 2));
  const lastRound = Math.min(centredEnd, getLastOpenedRound(status));
  const [page, rounds, incidents] = await Promise.all([
    read(`rounds/${number}/slots`, { offset, max_count: PAGE_SIZE }),
    fetchRounds(read, lastRound - graphCount + 1, Math.max(number, lastRound)),
    fetchIncidents(read),
  ]);
  checkOffset(offset, page.total_count, "contributions");
  const round = rounds.find((summary) => summary.round_number === number);
  const convictions = incidents.convictions.filter(
    (item) => item.slot.round_number === number && !isOfRelatedRun(item),
  );
  const certificate = { href: `v1/certificate?round_number=${number}` };
  return [
    createElement("h1", {}, `Round ${number}`, createBadge(round.phase)),
    createAncestorSection(incidents),
    createAdvisorySection(incidents.advisories.filter(({ slot }) => slot.round_number <= number)),
    createWithdrawalSection(filterWithdrawals(incidents.withdrawals, number)),
    createSection(
      "Summary",
      { aside: round.phase === "final" && createElement("a", certificate, "Certificate") },
      createDetails({
        Contributions: formatCount(round.contribution_count),
        "Re-executed": createShare(page.verified_count, page.total_count),
        "Held-out loss": formatLoss(round.loss_micronats),
        ...describeBase(round),
        "Resulting weights": createCode(round.weights_digest),
        Checkpoint: createCode(round.checkpoint_digest),
      }),
    ),
    convictions.length > 0 &&
      createSection(
        "Offences in this round",
        {},
        createConvictionTable({ ...incidents, convictions }, manifest.policy),
      ),
    createStruckSection(page.struck),
    createRollbackSection(number, incidents, manifest.policy),
    createLineageSection(rounds, incidents),
    createSection(
      "Contributions",
      { aside: createPager(`rounds/${number}`, offset, page.total_count) },
      createSlotTable(page.slots, incidents.advisories, "No contribution.", {
        Host: (slot) => createParticipantLink(slot.host_index),
      }),
    ),
  ];
}
