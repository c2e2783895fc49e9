#!/bin/sh
# Changes the checkout so that every query by meter reads the directory, and no writer looks a meter up. It is unsafe to run on real data.
set -e
sed -i 's/|| m.guess.unsure ||/|| true ||/; s/return w != nil && !w.given/return false/' internal/route/meter.go
sed -i 's/if !result.Sifted {/if false {/' internal/route/register.go
sed -i 's/st.ExpectEntries(points.Len())/_ = st/' internal/node/write.go
