package workload

// Figures has a number of each kind for each row of a reduced answer.
type Figures struct {
	Main []float64
	// Estimated counts a total's meters whose figures are guesses. It is empty for a store that does not say.
	Estimated []float64
}

// IsMarked reports whether a row says that it rests on a guess.
func (f Figures) IsMarked(row int) bool { return row < len(f.Estimated) && f.Estimated[row] > 0 }
