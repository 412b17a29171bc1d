// The lineage as a graph: the current rounds in the top row, and a row for each abandoned branch.

import { listObjections } from "./dispute_pages.js";
import {
  createBadge,
  createElement,
  createInlineList,
  createNote,
  createSection,
  createSvgElement,
  getContentWidth,
} from "./elements.js";

export const GRAPH_ROUND_COUNT = 24;
const MAX_BRANCH_COUNT = 12;
const COLUMN_WIDTH = 49;
const ROW_HEIGHT = 42;
const MARGIN = 28;

/** Return how many rounds fit the window at nearly full size. */
export function countGraphRounds() {
  const count = Math.floor((1.25 * getContentWidth() - MARGIN) / COLUMN_WIDTH) - 1;
  return Math.max(2, Math.min(GRAPH_ROUND_COUNT, count));
}

function createEdge(from, to, phase) {
  const middle = (from.x + to.x) / 2;
  const d = `M${from.x} ${from.y}C${middle} ${from.y} ${middle} ${to.y} ${to.x} ${to.y}`;
  return createSvgElement("path", { class: `edge ${phase}`, d });
}

function createNode({ x, y }, phase, path, title) {
  return createSvgElement(
    "a",
    { href: `#/${path}`, "data-key": path },
    createSvgElement("title", {}, title),
    createSvgElement("circle", { class: phase, cx: x, cy: y, r: 7 }),
  );
}

/** Return the row of the commit that a branch grew from. A later rollback may have abandoned it. */
function findParentRow(branches, branch) {
  const abandonsParent = (other) =>
    other.epoch > branch.epoch && other.first_round < branch.first_round;
  return branches.findLastIndex(abandonsParent) + 1;
}

function describeRollback(rollback, convictions) {
  const offenders = convictions
    .filter((conviction) => conviction.log_index === rollback.log_index)
    .map((conviction) => conviction.participant_index);
  return offenders.length > 0 ? `participant ${offenders.join(", ")} convicted` : "base tainted";
}

function createGraph(rounds, incidents) {
  const { rollbacks, convictions } = incidents;
  const firstRound = rounds[0].round_number;
  const isVisible = ({ round_number: number }) =>
    firstRound <= number && number < firstRound + rounds.length;
  const getPoint = (number, row) => ({
    x: MARGIN + Math.max(0, number - firstRound + 1) * COLUMN_WIDTH,
    y: MARGIN + row * ROW_HEIGHT,
  });
  const edges = [];
  const nodes = [];
  for (const { round_number: number, phase } of rounds) {
    const point = getPoint(number, 0);
    edges.push(createEdge(getPoint(number - 1, 0), point, phase));
    const objections = listObjections(incidents, number);
    const className = objections.length > 0 ? `${phase} failed` : phase;
    const title = `Round ${number}: ${[phase, ...objections].join(", ")}`;
    nodes.push(createNode(point, className, `rounds/${number}`, title));
    nodes.push(createSvgElement("text", { x: point.x, y: point.y - 15 }, number));
  }
  const branches = rollbacks
    .filter((rollback) => rollback.abandoned.some(isVisible))
    .reverse()
    .slice(0, MAX_BRANCH_COUNT);
  for (const [index, branch] of branches.entries()) {
    const row = index + 1;
    const numbers = branch.abandoned.filter(isVisible).map((commit) => commit.round_number);
    for (const number of numbers) {
      const parentRow = number === branch.first_round ? findParentRow(branches, branch) : row;
      const point = getPoint(number, row);
      const title = `Round ${number}: abandoned by epoch ${branch.epoch}`;
      edges.push(createEdge(getPoint(number - 1, parentRow), point, "abandoned"));
      nodes.push(createNode(point, "abandoned", `disputes/${branch.log_index}`, title));
    }
    const { x, y } = getPoint((numbers[0] + numbers.at(-1)) / 2, row);
    const label = describeRollback(branch, convictions);
    nodes.push(createSvgElement("text", { class: "branch-label", x, y: y + 22 }, label));
  }
  const width = MARGIN + (countGraphRounds() + 1) * COLUMN_WIDTH;
  const viewBox = `0 0 ${width} ${2 * MARGIN + branches.length * ROW_HEIGHT}`;
  const layers = [edges, nodes].map((items) => createSvgElement("g", {}, items));
  const graph = createSvgElement("svg", { viewBox, "data-key": firstRound }, layers);
  return createElement("div", { class: "graph" }, graph);
}

/** `rounds` are at most `countGraphRounds()` consecutive summaries. */
export function createLineageSection(rounds, incidents) {
  const phases = ["open", "sealed", "committed", "final", "abandoned"];
  return createSection(
    "Lineage",
    { aside: createInlineList(phases.map((phase) => createBadge(phase))) },
    rounds.length > 0 ? createGraph(rounds, incidents) : createNote("No round has opened."),
  );
}
