package sim

import "testing"

// Any two registers that rise evenly have steps of the same proportions, so those show no refiling.
func TestADeleteGivesNoExchangeToASteadyNamesake(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		old, exchanged := daily{-3: 99, -2: 100, -1: 101}, daily{-3: 99, -2: 100, -1: 101, 1: 1, 2: 2}
		early, whole := daily{-3: 9000, -2: 9002, -1: 9004}, daily{-3: 9000, -2: 9002, -1: 9004, 1: 9008, 2: 9010}
		for meter, c := range []struct{ own, namesake daily }{{old, whole}, {exchanged, early}} {
			s := swapped{j, admin, j.point("", meter, 0).Series}
			s.send("20", c.own)
			s.send("30", c.namesake)
			s.declareFor("20")
			s.delete("20")
			s.send("30", whole)
			if err := a.checkWeek(s, "30", 8); err != nil {
				t.Errorf("%+v: %v", c, err)
			}
		}
	})
}
