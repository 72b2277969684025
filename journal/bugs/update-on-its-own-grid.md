# An update in half precision could be read from one sum

**Who found it.** Independent reviews of earlier releases (K25, K105).

**How it showed.** A trainer took its difference in float16 and added it to float32 weights. A reader then got 69% of one site's values from a sum of 50. With one step of Lion and a weight decay of 0.1, one version gave all four sites' signs.

**The cause.** A site chose its [format noise](../format-noise.md) by its new values, which showed no grid. And it counted an update's distinct values with the decay in them, though anyone can take the decay off.

**The fix.** A site now also asks whether its update is a difference of two numbers in float16 or bfloat16, or is one such number, and adds that format's noise if so. It takes four different odd numbers of steps to convince it, so constants, round numbers and counts are left alone.
We also looked for few values once the decay was taken off, as the slope on which most pairs of elements agree. That [caught honest trainers](elastic-net-blurred.md), and was undone.

The search for few values ignores the new noise. That noise could make a quantized update look varied without filling its gaps.

**The tests** are in [`encoder/digits.rs`](../../crates/core/encoding/tests/encoder/digits.rs), from `an_update_on_a_fine_grid_of_its_own_is_hidden_or_warned_of` on. The attack now reads under 0.5% of the values.

**The cost.** Such a trainer's step is as noisy as that of one which keeps its weights in half precision. Each site makes two more passes over an update that is in its cache.
