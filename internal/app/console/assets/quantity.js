// Tells from a channel's name whether its meters add up to a load, and whether it may be a register.

const words = (text) => new Set(text.split(" "));

const QUANTITIES = [
  { measures: ["total", "spread"], load: true, words: words("w kw mw gw va kva mva var kvar mvar watt watts power load demand amp amps current") },
  {
    measures: ["spread"], register: true, words: words("wh kwh mwh gwh vah kvah mvah varh kvarh mvarh energy register counter cumulative"),
    whyNoTotal: "is named as energy or a register, and a sum of registers is not a load",
  },
  {
    measures: ["spread"], words: words("v kv volt volts voltage vrms hz freq frequency pf factor angle thd temp temperature"),
    whyNoTotal: "is named as a level, such as a voltage, and levels do not add up",
  },
];

const UNKNOWN = { measures: ["spread", "total"], register: true };

// quantityOf goes by the last word that it knows in the field's name or a unit tag, so power.kwh is energy.
// The first of its measures is the one that a feeder opens in.
export function quantityOf(channel) {
  // A measurement named power often holds voltages and registers too, so it vouches only for its plain value.
  const [name, ...tags] = channel.split(","), [, measurement = "", field] = name.match(/^(?:([^.]*)\.)?(.*)/s);
  const named = quantityIn([field, ...tags.filter((tag) => /^units?=/i.test(tag))].join(" ")), group = quantityIn(measurement);
  return named ?? (group && (group.whyNoTotal || field === "value") ? group : UNKNOWN);
}

// Capitals part the words of powerFactor, but not those of kWh.
function quantityIn(text) {
  const parts = text.split(/[^A-Za-z]+|(?<=[a-z]{3})(?=[A-Z])/);
  return parts.map((word) => QUANTITIES.find((quantity) => quantity.words.has(word.toLowerCase()))).findLast(Boolean);
}
