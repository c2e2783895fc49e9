package kernel

// Means gathers the means of several series, bucket by bucket. Its columns have one length.
type Means struct{ Count, Sum, Least, Greatest []float64 }

// Add includes sums[i] / counts[i] wherever that count is not 0. Elsewhere the sum must be 0.
// Sums must be finite and never -0, for which a vector's min and max differ from Go's.
func (m *Means) Add(sums, counts []float64) {
	n := len(m.Count)
	sums, counts = sums[:n], counts[:n]
	for i := meansVector(m, sums, counts); i < n; i++ {
		if counts[i] > 0 {
			mean := sums[i] / counts[i]
			m.Count[i]++
			m.Sum[i] += mean
			m.Least[i], m.Greatest[i] = min(m.Least[i], mean), max(m.Greatest[i], mean)
		}
	}
}
