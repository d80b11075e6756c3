import { card, element } from "./dom.js";
import { compact, number } from "./format.js";
import uPlot from "./uplot/uPlot.esm.js";

/** @import { Sample } from "./types.js" */
/**
 * @typedef {object} Series
 * @property {string} label
 * @property {Exclude<keyof Sample, "lostMachines">} field
 * @property {string} colour
 * @property {boolean} [filled]
 * @property {boolean} [perSecond]
 * @property {boolean} [ownAxis] For a line in smaller units. Its axis is on the right.
 */

const HEIGHT = 170;

/** @param {number[]} values */
const highest = (values) => Math.max(1, ...values);

/** Lets a lone spike, such as a sweep of millions, leave the plot. @param {number[]} values */
export const usual = (values) =>
  Math.min(
    highest(values),
    1.5 * (values.toSorted((a, b) => a - b)[Math.floor(values.length * 0.97)] || Infinity),
  );

/** @param {string} name */
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** A plot of samples over time, as wide as its card. */
export class Chart {
  /** @param {string} title @param {Series[]} series @param top The height of an axis. */
  constructor(title, series, top = highest) {
    const canvas = element("div");
    const axis = {
      stroke: colour("muted"),
      grid: { stroke: colour("line"), width: 1 },
      ticks: { show: false },
    };
    /** @type {uPlot.Axis} */
    const valueAxis = { ...axis, size: 44, gap: 2, values: (_, ticks) => ticks.map(compact) };
    const ownAxes = series
      .filter((one) => one.ownAxis)
      .map((one) => ({
        ...valueAxis,
        scale: "own",
        side: 1,
        stroke: colour(one.colour),
        grid: { show: false },
      }));
    /** @param {uPlot} plot @param {string} scale */
    const height = (plot, scale) => {
      const lines = plot.data.filter((_, i) => plot.series[i]?.scale === scale);
      return 1.08 * top(lines.flatMap((values) => Array.from(values, Number)));
    };
    this.series = series;
    this.element = card(title, canvas);
    this.plot = new uPlot(
      {
        width: 380,
        height: HEIGHT,
        cursor: { drag: { x: false }, y: false, sync: { key: "time" } },
        scales: {
          y: { range: (plot) => [0, height(plot, "y")] },
          // Stretched to the full height, a trickle on this axis would hide the other lines.
          own: { range: (plot) => [0, Math.max(height(plot, "own"), 10 * height(plot, "y"))] },
        },
        axes: [
          { ...axis, size: 24, space: 64, values: (_, ticks) => ticks.map(clock) },
          valueAxis,
          ...ownAxes,
        ],
        series: [{}, ...series.map(line)],
      },
      [[]],
      canvas,
    );
    new ResizeObserver(() =>
      this.plot.setSize({ width: canvas.clientWidth, height: HEIGHT }),
    ).observe(canvas);
  }

  /** @param {Sample[]} samples */
  show(samples) {
    const seconds = samples.map((sample) => number(sample.atMs) / 1000);
    /** A stalled server can take two samples at once. @param {number} i */
    const span = (i) => Math.max(1, (seconds[i] ?? 0) - (seconds[i - 1] ?? -Infinity));
    const values = this.series.map(({ field, perSecond }) =>
      samples.map((sample, i) => number(sample[field]) / (perSecond ? span(i) : 1)),
    );
    this.plot.setData([seconds, ...values]);
  }
}

/** @param {number} seconds */
const clock = (seconds) =>
  new Date(seconds * 1000).toLocaleTimeString([], {
    hourCycle: "h23",
    timeStyle: seconds % 60 ? "medium" : "short",
  });

/** Away from the cursor the legend shows the latest value. @param {Series} series @returns {uPlot.Series} */
const line = (series) => ({
  label: series.label,
  scale: series.ownAxis ? "own" : "y",
  stroke: colour(series.colour),
  width: 2,
  points: { show: false },
  value: (plot, value, index) => compact(value ?? plot.data[index]?.at(-1) ?? 0),
  ...(series.filled && { fill: `${colour(series.colour)}26` }),
});
