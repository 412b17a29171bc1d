// The overview: headline figures, loss, delays, lineage, recent rounds, node health and disputes.

import { fetchRounds, getLastOpenedRound } from "./api.js";
import { createAdvisorySection, createConvictionTable } from "./dispute_pages.js";
import {
  NO_VALUE,
  createBadge,
  createElement,
  createInlineList,
  createLink,
  createNote,
  createSection,
  createSpread,
  createTable,
  formatCount,
  formatLoss,
} from "./elements.js";
import { GRAPH_ROUND_COUNT, createLineageSection } from "./lineage_graph.js";
import { createLossChart } from "./loss_chart.js";
import { createRoundTable } from "./round_pages.js";

const MAX_LOSS_SAMPLES = 120;
const RECENT_ROW_COUNT = 7;
// The blockers that a healthy run passes through in every round.
const ROUTINE_CODES = new Set([
  ...["deadline", "aggregation", "last_round"],
  ...["commit", "sample", "screens", "audits", "window", "coverage", "repeats"],
]);

function createFigures(status, measured) {
  const latest = measured.at(-1);
  const figures = [
    ["Final round", formatCount(status.final_round), `${status.non_final_round_count} not final`],
    [
      "Held-out loss",
      formatLoss(latest?.loss_micronats ?? null),
      latest ? `nats per byte, round ${formatCount(latest.round_number)}` : "not measured",
    ],
    ["Hosts", formatCount(status.host_count), `auditors: ${formatCount(status.auditor_count)}`],
    ["Open disputes", status.open_dispute_count, `pending audits: ${status.pending_audit_count}`],
    ["Convictions", status.conviction_count, `lineage epoch ${status.position.epoch}`],
  ];
  const createFigure = ([label, value, note]) =>
    createElement(
      "div",
      {},
      createNote(label),
      createElement("strong", {}, value),
      createNote(note),
    );
  return createElement("div", { class: "figures" }, figures.map(createFigure));
}

function createReason(label, blocker) {
  const state = blocker && !ROUTINE_CODES.has(blocker.code) ? "delayed" : "active";
  const message = createElement("div", {}, blocker?.message ?? "not waiting");
  return createElement("div", { class: `reason ${state}` }, createNote(label), message);
}

function createBoundMeter(label, value, max) {
  const attributes = { class: value >= max ? "at-bound" : "", "aria-label": label, value, max };
  return [
    createSpread(createNote(label), `${value} of ${max} rounds`),
    createElement("progress", attributes),
  ];
}

function createProgressSection(status, policy) {
  return createSection(
    "Progress",
    { width: "one-third", aside: status.is_run_complete && createNote("The run is complete.") },
    createReason("Current round", status.waiting_for),
    createReason("Finality", status.finality_waiting_for),
    createBoundMeter("Audit backlog bound", status.backlog_round_count, policy.backlog_bound),
    createBoundMeter("History bound", status.non_final_round_count, policy.history_bound),
  );
}

export function createNodeSection(status, width = "") {
  const table = createTable(status.nodes, "", {
    Node: ({ node_name: name }) =>
      createInlineList(name, name === status.leader_name && createNote("leader")),
    State: (node) => createBadge(node.state),
    "Log index": ({ durable_index: index }) => (index === null ? NO_VALUE : formatCount(index)),
  });
  return createSection("Nodes", { width }, table);
}

export async function renderOverview({ read, status, manifest }) {
  const lastRound = getLastOpenedRound(status);
  const lastOldRound = lastRound - GRAPH_ROUND_COUNT;
  // A stride that rarely changes keeps the curve steady and the replica's cache warm.
  const stride = 2 ** Math.ceil(Math.log2(Math.max(1, lastOldRound / MAX_LOSS_SAMPLES)));
  const [sampled, recent, incidents] = await Promise.all([
    fetchRounds(read, 1, lastOldRound, stride),
    fetchRounds(read, lastOldRound + 1, lastRound),
    read("incidents"),
  ]);
  const measured = [...sampled, ...recent].filter((round) => round.loss_micronats !== null);
  return [
    createAdvisorySection(incidents.advisories),
    createFigures(status, measured),
    createSection(
      "Held-out loss",
      { width: "two-thirds", aside: createNote("nats per byte, by round") },
      createLossChart(measured),
    ),
    createProgressSection(status, manifest.policy),
    createLineageSection(recent, incidents),
    createSection(
      "Recent rounds",
      { width: "two-thirds", aside: createLink("rounds", "All rounds") },
      createRoundTable(recent.slice(-RECENT_ROW_COUNT)),
    ),
    createNodeSection(status, "one-third"),
    createSection(
      "Recent convictions",
      { aside: createLink("disputes", "All disputes") },
      createConvictionTable(incidents, 0, RECENT_ROW_COUNT),
    ),
  ];
}
