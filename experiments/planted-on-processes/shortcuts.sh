#!/bin/bash
# Shows that the fault run reaches each shortcut and can fail on it. Run it from the module's root, with names to pick bugs.
# With --check it only says whether every bug's text still exists.
set -eu
only_check=false
[ "${1:-}" != --check ] || { only_check=true; shift; }
declare -A bugs=(
  [stale-excerpt]='storage/store/excerpt.go s/if !xs.inUse.Load() {/if true {/'
  [lost-hour]='points/digest/wire.go s/if hour.Count > 0 {/if hour.Count > 0 \&\& i != 1 {/'
  [torn-piece]='wire/transport/gather.go s/n, err := g.ResponseWriter.Write(p)/p[len(p)-1] = 0\n&/'
  [short-hold]='points/cadence/hold.go s/ \* 5 \/ 2/ * 2/'
  [stale-roll-call]='storage/store/latest.go s/ && layers\[0\].through <= c.through//'
  [relay-hides-refusals]='caller/gather/load.go s/case p.fate == protocol.Saved:/case p.fate != protocol.Expired:/'
  [sql-hides-failure]='sql/execute/remote.go s/} else if err != nil {/} else if false {/'
  [never-vouch]='node/replica/farewell.go s/if vouching < needed /if vouching < 9+needed /'
  [copy-outlives-delete]='storage/store/changes.go s/ || since.Deletion != v.lastDeletion//'
  [delete-first-feeder-only]='caller/admin/delete.go s/spans = append(spans, span)/&[:1]/'
  [expired-points-stored]='node/replica/erase.go s/points = points.From(retention.Horizon)//'
  [expire-a-day-early]='node/replica/expiry/step.go s/max(now, 0) - period/& + 24*3600e9/'
)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
for name in ${@:-${!bugs[@]}}; do
  read -r file edit <<<"${bugs[$name]}"
  sed "$edit" "internal/$file" >"$scratch/planted.go"
  cmp -s "internal/$file" "$scratch/planted.go" && echo "$name: its text has gone from $file" && exit 1
  $only_check && continue
  echo "{\"Replace\": {\"$(realpath "internal/$file")\": \"$scratch/planted.go\"}}" >"$scratch/overlay.json"
  go build -overlay "$scratch/overlay.json" -o "$scratch/" ./cmd/...
  echo "== $name"
  "$scratch/meterlab" check --erase --binary "$scratch/meterline" --dir "$scratch/$name" --faults kill-one,stop-two-beside-dead ${FLAGS:-} 2>&1 | grep -E '^(VIOLATED|passed)'
done
