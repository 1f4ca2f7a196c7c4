// Numbers and times, in words.

const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

export const whole = (number) => number.toLocaleString("en");
export const short = (number) => SHORT.format(number).replace("K", "k");
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
export const timeOfDay = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
export const dateAndTime = (unixMs) => new Date(unixMs).toLocaleString("sv-SE");
/** In UTC, since the records of a job may be from anywhere. No date is later than the year 9999. */
export const eventTime = (us) => new Date(Math.min(us / 1000, 253_402_300_799_000)).toISOString().slice(0, 19).replace("T", " ");
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
/** Rounded up, so that a few never look like none. */
export const share = (part, all) => `${Math.ceil((1000 * part) / Math.max(all, part, 1)) / 10}%`;

export function bytes(count) {
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), BYTE_UNITS.length - 1);
  const scaled = count / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${BYTE_UNITS[power]}`;
}

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${Number((ms / 1000).toFixed(ms < 10_000 ? 1 : 0))} s`;
  // A lag shows by its seconds whether the job is catching up.
  const [count, large, small] = ms < 7_200_000 ? [Math.round(ms / 1000), "min", "s"] : [Math.round(ms / 60_000), "h", "min"];
  return `${Math.floor(count / 60)} ${large}${count % 60 > 0 ? ` ${count % 60} ${small}` : ""}`;
}
