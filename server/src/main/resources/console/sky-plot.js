// Plots rows in the Hammer projection, with right ascension growing to the left.
/** @import { ResultRow } from "./types" */
import { createElement, createShape } from "./elements.js";

const RA_COLUMN = /(^|_)ra(_deg)?$/i;
const PREFIX = /_(?!deg$)/i;
const DECLINATION_COLUMN = /(^|_)dec(l|lination)?(_deg)?$/i;

/** @param {ResultRow[]} rows */
export function createSkyPlot(rows) {
  // A name with a prefix, such as pm_ra, is used only if there is none without.
  const columns = Object.keys(rows.at(-1)?.values ?? { ra: 0, decl: 0 }).sort(
    (first, second) => Number(PREFIX.test(first)) - Number(PREFIX.test(second)),
  );
  const ra = columns.find((column) => RA_COLUMN.test(column));
  const decl = columns.find((column) => DECLINATION_COLUMN.test(column));
  if (!ra || !decl) {
    return createElement("p", { class: "note" }, "The plot needs columns named ra and dec or decl, in degrees.");
  }
  const points = rows
    .filter((row) => [ra, decl].every((column) => Number.isFinite(Number.parseFloat(String(row.values[column])))))
    .map((row) => {
      const [cx, cy] = projectPosition(((Number(row.values[ra]) % 360) + 360) % 360, Number(row.values[decl]));
      return createShape(
        "circle",
        { class: row.state, cx, cy, r: 2 },
        createShape("title", {}, JSON.stringify(row.values)),
      );
    });
  const caption = createShape("text", { x: -280, y: 155 }, `${ra}, ${decl}`);
  return createShape("svg", { class: "sky", viewBox: "-325 -160 650 320" }, caption, ...createGraticule(), ...points);
}

/** @returns {SVGElement[]} */
function createGraticule() {
  const fractions = Array.from({ length: 37 }, (_, index) => index / 36);
  const meridians = [0, 60, 120, 180, 240, 300, 360].flatMap((ra) => [
    createShape("polyline", {
      points: fractions.map((fraction) => projectPosition(ra, 180 * fraction - 90)).join(" "),
    }),
    createShape("text", { x: projectPosition(ra, 0)[0] + 12, y: 13 }, `${ra / 15}h`),
  ]);
  const parallels = [-60, -30, 0, 30, 60].flatMap((decl) => {
    const [x, y] = projectPosition(360, decl);
    return [
      createShape("polyline", { points: fractions.map((fraction) => projectPosition(360 * fraction, decl)).join(" ") }),
      createShape("text", { x: x - 16, y: 1.04 * y + 4 }, `${decl}°`),
    ];
  });
  return [...meridians, ...parallels];
}

/**
 * @param {number} ra from 0 to 360
 * @param {number} decl
 */
function projectPosition(ra, decl) {
  const halfLongitude = ((180 - ra) * Math.PI) / 360;
  const latitude = (decl * Math.PI) / 180;
  const scale = 150 / Math.sqrt(1 + Math.cos(latitude) * Math.cos(halfLongitude));
  return [2 * scale * Math.cos(latitude) * Math.sin(halfLongitude), -scale * Math.sin(latitude)];
}
