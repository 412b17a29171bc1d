// Warnings, what the run waits for, and the state of each node.

import {
  NO_VALUE,
  createBadge,
  createElement,
  createInlineList,
  createNote,
  createSection,
  createSpread,
  createTable,
  formatCount,
  formatDuration,
  formatName,
} from "./elements.js";

// The blockers that a healthy run passes through in every round.
const ROUTINE_CODES = new Set([
  ...["aggregation", "commit", "reveal", "sample", "screens"],
  ...["audits", "coverage", "repeats", "passes"],
]);
// These end at a known time.
const SCHEDULED_CODES = new Set(["deadline", "window", "last_round"]);
const MAX_ROUTINE_WAIT_ROUNDS = 3;
const MIN_DELAY_MS = 5000;

function isDelayed(blocker, roundMs) {
  if (!blocker || SCHEDULED_CODES.has(blocker.code)) return false;
  const limitMs = Math.max(MIN_DELAY_MS, MAX_ROUTINE_WAIT_ROUNDS * roundMs);
  return !ROUTINE_CODES.has(blocker.code) || blocker.duration_ms > limitMs;
}

const describeWait = (blocker) => [blocker.message, ...blocker.causes].join("; ");

function createReason(state, label, message) {
  const text = createElement("div", {}, message);
  return createElement("div", { class: `reason ${state}` }, createNote(label), text);
}

function createNodeWarning({ node_name: name, state, duration_ms: durationMs, problems }) {
  const message = problems.map((problem) => problem.message).join("; ");
  if (state === "active") return message && createReason("delayed", name, message);
  const label = `${name}: ${formatName(state)} for ${formatDuration(durationMs)}`;
  return createReason(state === "rejoining" ? "delayed" : "failed", label, message);
}

export function createWarningSection(status) {
  const warnings = [
    ...status.problems.map(({ code, message, duration_ms: durationMs }) =>
      createReason("delayed", `${formatName(code)} for ${formatDuration(durationMs)}`, message),
    ),
    ...status.nodes.map(createNodeWarning),
  ].filter(Boolean);
  return warnings.length > 0 && createSection("Warnings", {}, warnings);
}

function createWait(label, blocker, roundMs) {
  if (!isDelayed(blocker, roundMs)) {
    return createReason("active", label, blocker?.message ?? "not waiting");
  }
  const duration = formatDuration(blocker.duration_ms);
  return createReason("delayed", `${label}, waiting for ${duration}`, describeWait(blocker));
}

function createMove({ stripe_index: index, phase, source_names: sources, target_name: target }) {
  return createReason("active", `Stripe ${index}, ${phase}`, `${sources.join(" and ")} to ${target}`);
}

export function createSuccessorSection({ successor_urls: [url] }) {
  if (!url?.startsWith("http")) return null;
  const link = createElement("a", { href: `${url}/#/` }, url);
  const message = ["This run was handed over. Later work and credit are at ", link];
  return createSection("Successor", {}, createElement("div", { class: "reason delayed" }, message));
}

function createBoundMeter(label, value, max) {
  const attributes = { class: value >= max ? "failed" : "", "aria-label": label, value, max };
  return [
    createSpread(createNote(label), `${value} of ${max} rounds`),
    createElement("progress", attributes),
  ];
}

export function createProgressSection(status, policy) {
  return createSection(
    "Progress",
    { width: "one-third", aside: status.is_run_complete && createNote("The run is complete.") },
    createWait("Current round", status.waiting_for, status.round_ms),
    createWait("Finality", status.finality_waiting_for, status.round_ms),
    status.stripe_moves.map(createMove),
    createBoundMeter("Audit backlog bound", status.backlog_round_count, policy.backlog_bound),
    createBoundMeter("History bound", status.non_final_round_count, policy.history_bound),
  );
}

export function createNodeSection(status, width = "") {
  const table = createTable(status.nodes, "", {
    Node: ({ node_name: name }) =>
      createInlineList(name, name === status.leader_name && createNote("leader")),
    State: ({ state }) =>
      createBadge(state, ["active", "rejoining"].includes(state) ? state : "failed"),
    "Log index": ({ durable_index: index }) => (index === null ? NO_VALUE : formatCount(index)),
  });
  return createSection("Nodes", { width }, table);
}
