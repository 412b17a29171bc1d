// The held-out loss by round: solid for final rounds, dashed for those that can be rolled back.

import {
  createNote,
  createSvgElement,
  formatCount,
  formatLoss,
  getContentWidth,
} from "./elements.js";

const MAX_WIDTH = 800;
const HEIGHT = 230;
const PLOT = { left: 42, top: 8, bottom: HEIGHT - 24 };

/** Return 1, 2 or 5 times a power of ten, such that `span` has at most `maxCount` steps. */
function chooseTickStep(span, maxCount) {
  const magnitude = 10 ** Math.floor(Math.log10(span / maxCount));
  return magnitude * [1, 2, 5, 10].find((factor) => span <= factor * magnitude * maxCount);
}

function listTicks(low, high, step) {
  const first = Math.ceil(low / step);
  const length = Math.floor(high / step) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

function createSeries(points, phase) {
  if (points.length < 2) return null;
  const line = points.map(({ x, y }) => `${x},${y}`).join(" ");
  const area = `${points[0].x},${PLOT.bottom} ${line} ${points.at(-1).x},${PLOT.bottom}`;
  return [
    createSvgElement("polygon", { class: `loss-area ${phase}`, points: area }),
    createSvgElement("polyline", { class: `loss-line ${phase}`, points: line }),
  ];
}

/** Each of `rounds` has a loss, and they are in ascending order. */
export function createLossChart(rounds) {
  if (rounds.length === 0) return createNote("No loss has been measured.");
  const width = Math.min(MAX_WIDTH, getContentWidth());
  const right = width - 20;
  const losses = rounds.map((round) => round.loss_micronats);
  const lossStep = chooseTickStep(Math.max(Math.max(...losses) - Math.min(...losses), 50_000), 5);
  const low = Math.floor(Math.min(...losses) / lossStep) * lossStep;
  const high = (Math.floor(Math.max(...losses) / lossStep) + 1) * lossStep;
  const lastRound = rounds.at(-1).round_number;
  const getX = (number) => PLOT.left + ((right - PLOT.left) * number) / lastRound;
  const getY = (loss) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (loss - low)) / (high - low);

  const lossTicks = listTicks(low, high, lossStep).map((loss) => [
    createSvgElement("path", {
      class: "grid-line",
      d: `M${PLOT.left} ${getY(loss)}H${right}`,
    }),
    createSvgElement(
      "text",
      { class: "align-end", x: PLOT.left - 8, y: getY(loss) + 4 },
      (loss / 1e6).toFixed(2),
    ),
  ]);
  const roundStep = chooseTickStep(Math.max(lastRound, 10), width / 80);
  const roundTicks = listTicks(0, lastRound, roundStep).map((number) =>
    createSvgElement("text", { x: getX(number), y: HEIGHT - 6 }, formatCount(number)),
  );
  const points = rounds.map((round) => ({
    x: getX(round.round_number),
    y: getY(round.loss_micronats),
  }));
  const finalCount = rounds.filter((round) => round.phase === "final").length;
  const { x: cx, y: cy } = points.at(-1);
  const description = `Loss from ${formatLoss(losses[0])} to ${formatLoss(losses.at(-1))}`;
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": description },
    lossTicks,
    roundTicks,
    createSeries(points.slice(0, finalCount), "final"),
    createSeries(points.slice(Math.max(0, finalCount - 1)), "committed"),
    createSvgElement("circle", { class: rounds.at(-1).phase, cx, cy, r: 3 }),
  );
}
