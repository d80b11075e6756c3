import { card, element } from "./dom.js";
import { compact, count, number } from "./format.js";
import uPlot from "./uplot/uPlot.esm.js";

/** @import { Sample } from "./types.js" */
/** @typedef {{ label: string, field: keyof Sample, colour: string, filled?: boolean, perSecond?: boolean }} Series */

const HEIGHT = 190;

/** @param {string} name */
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** A plot of samples over time, as wide as its card. */
export class Chart {
  /** @param {string} title @param {Series[]} series */
  constructor(title, series) {
    const canvas = element("div");
    const axis = {
      stroke: colour("muted"),
      grid: { stroke: colour("line"), width: 1 },
      ticks: { show: false },
    };
    this.series = series;
    this.element = card(title, canvas);
    this.plot = new uPlot(
      {
        width: 380,
        height: HEIGHT,
        cursor: { drag: { x: false }, y: false, sync: { key: "time" } },
        scales: { y: { range: (_, __, max) => [0, Math.max(1, max) * 1.05] } },
        axes: [
          { ...axis, size: 28, space: 80, values: (_, ticks) => ticks.map(clock) },
          { ...axis, size: 46, values: (_, ticks) => ticks.map(compact) },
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
    /** @param {number} i */
    const span = (i) => (seconds[i] ?? 0) - (seconds[i - 1] ?? Number.NEGATIVE_INFINITY);
    const values = this.series.map(({ field, perSecond }) =>
      samples.map((sample, i) => number(sample[field]) / (perSecond ? span(i) : 1)),
    );
    this.plot.setData([seconds, ...values]);
  }
}

/** @param {number} seconds */
const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hourCycle: "h23" });

/** Away from the cursor the legend shows the latest value. @param {Series} series @returns {uPlot.Series} */
const line = (series) => ({
  label: series.label,
  stroke: colour(series.colour),
  width: 2,
  points: { show: false },
  value: (plot, value, index) => count(value ?? plot.data[index]?.at(-1) ?? 0),
  ...(series.filled && { fill: `${colour(series.colour)}26` }),
});
