// The overview: warnings, figures, loss, the latest checkpoint, rounds, nodes and convictions.

import { fetchIncidents, fetchRounds, getLastOpenedRound } from "./api.js";
import {
  createAdvisorySection,
  createAncestorSection,
  createConvictionTable,
  createWithdrawalSection,
  filterWithdrawals,
  listAncestorNotices,
} from "./dispute_pages.js";
import {
  createCode,
  createDetails,
  createElement,
  createInlineList,
  createLink,
  createNote,
  createRoundLink,
  createSection,
  createShare,
  formatCount,
  formatLoss,
} from "./elements.js";
import {
  createNodeSection,
  createProgressSection,
  createWarningSection,
} from "./health_sections.js";
import { GRAPH_ROUND_COUNT, countGraphRounds, createLineageSection } from "./lineage_graph.js";
import { createLossChart } from "./loss_chart.js";
import { createRoundTable } from "./round_pages.js";

const MAX_LOSS_SAMPLES = 120;
const RECENT_ROW_COUNT = 7;

function formatOnline(onlineCount, enrolledCount) {
  const enrolled = formatCount(enrolledCount);
  return `${onlineCount === null ? "?" : formatCount(onlineCount)} of ${enrolled}`;
}

const formatCompact = (value) =>
  value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

function listTrainingFigures(training) {
  const { final_token_count: tokenCount, tokens_per_second: speed } = training;
  const speedNote = speed === null ? "no current throughput" : `${formatCompact(speed)} per second`;
  const stepNote = `after ${formatCount(training.step_count)} steps`;
  return [
    tokenCount !== null && ["Final tokens", formatCompact(tokenCount), speedNote],
    ["Learning rate", training.learning_rate.toExponential(2), stepNote],
  ].filter(Boolean);
}

function createFigures(status, measured, { convictions, pardons }) {
  const pardonNote = pardons.length > 0 ? `${pardons.length} pardoned, ` : "";
  const latest = measured.at(-1);
  const finalityNote = latest?.round_number > status.final_round ? ", not final" : "";
  const figures = [
    ["Final round", formatCount(status.final_round), `${status.non_final_round_count} not final`],
    [
      "Held-out loss",
      formatLoss(latest?.loss_micronats ?? null),
      latest
        ? `nats per token, round ${formatCount(latest.round_number)}${finalityNote}`
        : "not measured",
    ],
    ...listTrainingFigures(status.training),
    [
      "Hosts online",
      formatOnline(status.online_host_count, status.host_count),
      `auditors: ${formatOnline(status.online_auditor_count, status.auditor_count)}`,
    ],
    ["Open disputes", status.open_dispute_count, `pending audits: ${status.pending_audit_count}`],
    [
      "Convictions",
      convictions.length,
      `${pardonNote}lineage epoch ${status.position.epoch}`,
    ],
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

/** The figures are those of the certificate, which `fetch` reports too. */
function createCheckpointSection(status, manifest, finalization, incidents) {
  const title = "Latest checkpoint";
  if (status.final_round === 0) return createSection(title, {}, createNote("No round is final."));
  if (!finalization) return createSection(title, {}, createNote("Its certificate is unavailable."));
  const { lineage_reexecuted_count: value, lineage_contribution_count: max } = finalization;
  const url = new URL(".", location).href.slice(0, -1);
  const counts = `${formatCount(value)} of ${formatCount(max)} contributions since round 1`;
  const unauditedCount = finalization.unaudited_convicted_count;
  const warning = `Keys that were convicted later made ${formatCount(unauditedCount)} unaudited contributions.`;
  const objections = [
    finalization.advisories.length > 0 && "It holds a proved fake",
    filterWithdrawals(incidents.withdrawals, finalization.round_number).length > 0 &&
      "The owner has withdrawn it",
    listAncestorNotices(incidents).length > 0 && "It continues a faked or withdrawn checkpoint",
  ].filter(Boolean);
  const refusal = `${objections.join(". ")}. So fetch refuses it without --allow-advisory.`;
  return createSection(
    title,
    { aside: createNote("Confirm the owner key with the owner: it is all that fetch trusts.") },
    unauditedCount > 0 && createElement("div", { class: "reason convicted" }, warning),
    createDetails({
      Round: createRoundLink(finalization.round_number),
      Download: createInlineList(
        createCode(`roundledger fetch ${url} --owner-key ${manifest.owner_key}`),
        objections.length > 0 && createNote(refusal),
      ),
      ...(status.successor_urls.length > 0 && {
        Successor: createNote(`The run continues at ${status.successor_urls[0]}, which fetch follows.`),
      }),
      "Owner key": createCode(manifest.owner_key),
      "Lineage re-executed": createInlineList(
        createElement("span", {}, createShare(value, max)),
        createNote(counts, manifest.parent && "; fetch also reports on the parent run"),
      ),
    }),
  );
}

export async function renderOverview({ read, status, manifest }) {
  const lastRound = getLastOpenedRound(status);
  const lastOldRound = lastRound - GRAPH_ROUND_COUNT;
  // A stride that rarely changes keeps the curve steady and the replica's cache warm.
  const stride = 2 ** Math.ceil(Math.log2(Math.max(1, lastOldRound / MAX_LOSS_SAMPLES)));
  const [sampled, recent, incidents, certified] = await Promise.all([
    fetchRounds(read, 1, lastOldRound, stride),
    fetchRounds(read, lastOldRound + 1, lastRound),
    fetchIncidents(read),
    status.final_round > 0 ? read("certificate").catch(() => null) : null,
  ]);
  const measured = [...sampled, ...recent].filter((round) => round.loss_micronats !== null);
  return [
    createWarningSection(status),
    createAncestorSection(incidents),
    createAdvisorySection(incidents.advisories),
    createWithdrawalSection(incidents.withdrawals),
    createFigures(status, measured, incidents),
    createSection(
      "Held-out loss",
      { width: "two-thirds", aside: createNote("nats per token, by round") },
      createLossChart(measured),
    ),
    createProgressSection(status, manifest.policy),
    createCheckpointSection(status, manifest, certified?.certificate.finalization, incidents),
    createLineageSection(recent.slice(-countGraphRounds()), incidents),
    createSection(
      "Recent rounds",
      { width: "two-thirds", aside: createLink("rounds", "All rounds") },
      createRoundTable(recent.slice(-RECENT_ROW_COUNT), incidents),
    ),
    createNodeSection(status, "one-third"),
    createSection(
      "Recent convictions",
      { aside: createLink("disputes", "All disputes") },
      createConvictionTable(incidents, manifest.policy, 0, RECENT_ROW_COUNT),
    ),
  ];
}
