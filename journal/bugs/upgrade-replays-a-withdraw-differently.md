# An upgrade replayed a restore's withdrawal differently, and lost writes

**Found by** a model testing the fixes to restores.

**How it showed.** On an unreleased build, a restore was interrupted, its repeat failed and withdrew the marks, and 3,000 corrections were acknowledged. After an upgrade the keys were marked again, and the corrections were gone.

**Cause.** The rules for a withdrawal and a lift had changed, and logged entries were replayed under the new ones.

**Fix.** An order carries the new rules in `Strict`. One without it has its old effect, and leaves none of the new state.

**Test.** `TestOrdersThatWereLoggedBeforeTheStrictRulesReplayAsTheyDid`.
