// The list of rounds, and the page of one round.

import { fetchRounds, getLastOpenedRound } from "./api.js";
import {
  NO_VALUE,
  PAGE_SIZE,
  createBadge,
  createCode,
  createDetails,
  createElement,
  createInlineList,
  createNote,
  createPager,
  createParticipantLink,
  createRoundLink,
  createSection,
  createTable,
  formatCount,
  formatLoss,
  formatName,
} from "./elements.js";
import { createAdvisorySection } from "./dispute_pages.js";
import { GRAPH_ROUND_COUNT, createLineageSection } from "./lineage_graph.js";

function createReexecutedShare({ reexecuted_count: value, contribution_count: max }) {
  if (max === 0) return NO_VALUE;
  // Rounded down, so that 100% means all.
  return [createElement("progress", { value, max }), `${Math.floor((100 * value) / max)}%`];
}

export function createRoundTable(rounds) {
  return createTable(rounds.toReversed(), "No round has opened.", {
    Round: (round) => createRoundLink(round.round_number),
    Phase: (round) => createBadge(round.phase),
    Contributions: (round) => formatCount(round.contribution_count),
    "Re-executed": createReexecutedShare,
    Loss: (round) => formatLoss(round.loss_micronats),
    Checkpoint: (round) => createCode(round.checkpoint_digest?.slice(0, 12)),
  });
}

function createAuditState({ is_reexecuted: isReexecuted, pending_audit: audit }) {
  if (!audit) return createBadge(isReexecuted ? "re-executed" : "unaudited");
  const assignee = audit.assignee_index === null ? "unassigned" : `auditor ${audit.assignee_index}`;
  const note = createNote(`${formatName(audit.reason)}, ${assignee}`);
  return createInlineList(createBadge("auditing"), note);
}

function createAuditorList(slot) {
  if (!slot.is_reexecuted) return NO_VALUE;
  if (slot.auditor_indexes.length === 0) return "referee";
  return createInlineList(slot.auditor_indexes.map(createParticipantLink));
}

export function createSlotTable(slots, firstColumn) {
  return createTable(slots, "No contribution.", {
    ...firstColumn,
    Executor: ({ executor_index: executor, host_index: host }) =>
      executor === host ? "host" : ["substitute ", createParticipantLink(executor)],
    "Accepted at log index": (slot) => formatCount(slot.accept_index),
    Audit: createAuditState,
    "Passed by": createAuditorList,
  });
}

export async function renderRounds({ read, status, offset }) {
  const roundCount = getLastOpenedRound(status);
  const rounds = await fetchRounds(read, roundCount - offset - PAGE_SIZE + 1, roundCount - offset);
  const aside = createPager("rounds", offset, roundCount);
  return [createSection("Rounds", { aside }, createRoundTable(rounds))];
}

export async function renderRound({ read, status, offset, number }) {
  const centredEnd = Math.max(GRAPH_ROUND_COUNT, number + GRAPH_ROUND_COUNT / 2);
  const lastRound = Math.min(centredEnd, getLastOpenedRound(status));
  const [page, rounds, incidents] = await Promise.all([
    read(`rounds/${number}/slots`, { offset, max_count: PAGE_SIZE }),
    fetchRounds(read, lastRound - GRAPH_ROUND_COUNT + 1, Math.max(number, lastRound)),
    read("incidents"),
  ]);
  const round = rounds.find((summary) => summary.round_number === number);
  const certificate = { href: `v1/certificate?round_number=${number}` };
  return [
    createElement("h1", {}, `Round ${number}`, createBadge(round.phase)),
    createAdvisorySection(incidents.advisories.filter(({ slot }) => slot.round_number <= number)),
    createSection(
      "Summary",
      { aside: round.phase === "final" && createElement("a", certificate, "Certificate") },
      createDetails({
        Contributions: formatCount(round.contribution_count),
        "Re-executed": createReexecutedShare(round),
        "Held-out loss": formatLoss(round.loss_micronats),
        "Base weights": createCode(round.base_digest),
        "Resulting weights": createCode(round.weights_digest),
        Checkpoint: createCode(round.checkpoint_digest),
      }),
    ),
    createLineageSection(rounds, incidents),
    createSection(
      "Contributions",
      { aside: createPager(`rounds/${number}`, offset, page.total_count) },
      createSlotTable(page.slots, { Host: (slot) => createParticipantLink(slot.host_index) }),
    ),
  ];
}
