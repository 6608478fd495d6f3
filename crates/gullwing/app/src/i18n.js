// The language of the page, and the formats that depend on it.

import { ENGLISH } from "./locales/en.js";

/** @typedef {keyof typeof ENGLISH} StringKey */
/** @typedef {string | Partial<Record<Intl.LDMLPluralRule, string>>} Translation */
/** @typedef {{direction: "ltr" | "rtl", strings: Partial<Record<StringKey, Translation>>}} Catalog */

/**
 * The catalogs by language. A string that one lacks is shown in English.
 * @type {Record<string, Catalog>}
 */
const CATALOGS = { en: { direction: "ltr", strings: ENGLISH } };

const BIDIRECTIONAL_CONTROLS = /[\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069]/gu;
const DAY_MS = 86_400_000;

const getLanguage = (/** @type {string} */ tag) => tag.split("-")[0];
const locale = navigator.languages.find((tag) => getLanguage(tag) in CATALOGS) ?? "en";
const catalog = CATALOGS[getLanguage(locale)];
const pluralRules = new Intl.PluralRules(locale);
const numberFormat = new Intl.NumberFormat(locale);
const listFormat = new Intl.ListFormat(locale);
const relativeFormat = new Intl.RelativeTimeFormat(locale, { numeric: "auto" });
const createDateFormat = (/** @type {Intl.DateTimeFormatOptions} */ options) =>
  new Intl.DateTimeFormat(locale, options);
const timeFormat = createDateFormat({ timeStyle: "short" });
const weekdayFormat = createDateFormat({ weekday: "short" });
const shortDateFormat = createDateFormat({ month: "short", day: "numeric" });
const dateFormat = createDateFormat({ dateStyle: "medium" });
const longDateFormat = createDateFormat({ dateStyle: "full" });
const dateTimeFormat = createDateFormat({ dateStyle: "long", timeStyle: "medium" });

export function applyLocale() {
  document.documentElement.lang = locale;
  document.documentElement.dir = catalog.direction;
}

/**
 * Returns the string `key` with each `{name}` replaced by that parameter. `count` selects the plural form.
 * @param {StringKey} key
 * @param {Record<string, string | number>} [parameters]
 */
export function translate(key, parameters = {}) {
  /** @type {Translation} */
  const entry = catalog.strings[key] ?? ENGLISH[key];
  const text = typeof entry === "string" ? entry : (entry[pluralRules.select(Number(parameters.count))] ?? entry.other);
  return (text ?? key).replace(/\{(\w+)\}/g, (_, name) => {
    const value = parameters[name];
    return typeof value === "number" ? numberFormat.format(value) : isolateText(value);
  });
}

/**
 * Keeps the direction of `text` from affecting the sentence around it.
 * @param {string} text
 */
function isolateText(text) {
  const hasPageDirection = catalog.direction === "ltr" && /^[ -\u052f]*$/u.test(text);
  return hasPageDirection ? text : `\u2068${removeDirectionControls(text)}\u2069`;
}

/** @param {string} text */
export function removeDirectionControls(text) {
  return text.replace(BIDIRECTIONAL_CONTROLS, "");
}

/** @param {number} value */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {string[]} names */
export function formatList(names) {
  return listFormat.format(names.map(isolateText));
}

/**
 * A sender chooses the timestamp, and `Intl` throws for one beyond the range of `Date`.
 * @param {number} timestampMs
 */
function convertTimestamp(timestampMs) {
  return new Date(Math.min(timestampMs, 8.64e15 - DAY_MS));
}

/**
 * Returns the number of local midnights since `timestampMs`.
 * @param {number} timestampMs
 */
export function countDaysSince(timestampMs) {
  return Math.round((new Date().setHours(0, 0, 0, 0) - convertTimestamp(timestampMs).setHours(0, 0, 0, 0)) / DAY_MS);
}

/** @param {number} timestampMs */
export function formatTime(timestampMs) {
  return timeFormat.format(convertTimestamp(timestampMs));
}

/** @param {number} timestampMs */
export function formatDateTime(timestampMs) {
  return dateTimeFormat.format(convertTimestamp(timestampMs));
}

/** @param {number} timestampMs */
export function formatDay(timestampMs) {
  const dayCount = countDaysSince(timestampMs);
  if (dayCount === 0 || dayCount === 1) return relativeFormat.format(-dayCount, "day");
  return longDateFormat.format(convertTimestamp(timestampMs));
}

/**
 * Returns the shortest form that identifies the day, or today the time.
 * @param {number} timestampMs
 */
export function formatRecentTime(timestampMs) {
  const [dayCount, date] = [countDaysSince(timestampMs), convertTimestamp(timestampMs)];
  if (dayCount === 0) return timeFormat.format(date);
  if (dayCount > 0 && dayCount < 7) return weekdayFormat.format(date);
  return (date.getFullYear() === new Date().getFullYear() ? shortDateFormat : dateFormat).format(date);
}

/**
 * @param {number} value
 * @param {string} unit
 * @param {"short" | "long"} unitDisplay
 */
function formatUnit(value, unit, unitDisplay) {
  return new Intl.NumberFormat(locale, {
    style: "unit",
    unit,
    unitDisplay,
    maximumFractionDigits: value < 10 ? 1 : 0,
  }).format(value);
}

/** @param {number} length */
export function formatFileSize(length) {
  if (length < 1000) return formatUnit(length, "byte", "long");
  return length < 1e6 ? formatUnit(length / 1000, "kilobyte", "short") : formatUnit(length / 1e6, "megabyte", "short");
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const units = Object.entries({ week: 604_800, day: 86_400, hour: 3600, minute: 60 });
  const [unit, unitSeconds] = units.find(([, unitSeconds]) => seconds % unitSeconds === 0) ?? ["second", 1];
  return formatUnit(seconds / unitSeconds, unit, "long");
}

/**
 * Returns `seconds` as a stopwatch shows them.
 * @param {number} seconds
 */
export function formatMinutes(seconds) {
  return createDateFormat({ minute: "2-digit", second: "2-digit", timeZone: "UTC" }).format(seconds * 1000);
}
