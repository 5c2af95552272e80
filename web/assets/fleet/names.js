/**
 * Shortens a node's name to a part that none of the other names has. Host names differ at their start, and numbered names at their end.
 * @param {string} name
 * @param {string[]} all the names that are shown, which may include this one
 * @param {number} letters the most that fit
 */
export function shorten(name, all, letters) {
  if (name.length <= letters) return name;
  const others = all.filter((other) => other !== name);
  const [head, tail] = [name.slice(0, letters - 1), name.slice(1 - letters)];
  if (!others.some((other) => other.startsWith(head))) return `${head}…`;
  if (!others.some((other) => other.endsWith(tail))) return `…${tail}`;
  let end = letters;
  while (end < name.length && others.some((other) => other.startsWith(name.slice(0, end)))) end++;
  return `…${name.slice(end - letters + 2, end)}…`;
}
