//! Addition of independent pairs of points on `-x^2 + y^2 = 1 + d x^2 y^2`, one pair per lane.
//!
//! The formulas and their letters are those of RFC 8032, section 5.1.4. They are complete: they hold
//! for all points, including equal ones, the identity and points of small order.

use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::field::{Element, FieldVector, Words};

const TWICE_D: Words =
    [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// The factors that an addition takes from a point whose `z` is 1. It spans two cache lines.
#[repr(C, align(32))]
pub(crate) struct AffinePoint {
    /// `y - x` and `y + x`. Negating the point exchanges them.
    factors: [Words; 2],
    twice_d_t: Words,
}

impl AffinePoint {
    pub(crate) fn new(x: Element, y: Element) -> Self {
        let twice_d_t = x.multiply(&y).multiply(&Element::from_words(&TWICE_D)).to_words();
        Self { factors: [y.subtract(&x), y.add(&x)].map(Element::to_words), twice_d_t }
    }

    #[inline(always)]
    pub(crate) fn prefetch_lines(&self) {
        #[cfg(target_arch = "x86_64")]
        #[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
        for words in [&self.factors[0], &self.twice_d_t] {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            // SAFETY: every x86-64 CPU has SSE.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(words.as_ptr().cast()) };
        }
    }
}

/// A point, and whether to subtract it.
pub(crate) type Term<'a> = (&'a AffinePoint, bool);

/// Extended coordinates: the point is `(x / z, y / z)`, and `t = xy / z`.
///
/// The methods are always inlined, so that they are compiled with the CPU features of their caller.
#[derive(Clone, Copy)]
pub(crate) struct PointVector<V, const LANE_COUNT: usize> {
    x: V,
    y: V,
    z: V,
    t: V,
}

impl<V: FieldVector<LANE_COUNT>, const LANE_COUNT: usize> PointVector<V, LANE_COUNT> {
    #[inline(always)]
    pub(crate) fn create_identity(token: V::Token) -> Self {
        let zero = V::load(token, [&[0; 4]; LANE_COUNT]);
        let one = V::load(token, [&[1, 0, 0, 0]; LANE_COUNT]);
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub(crate) fn add_terms(&mut self, token: V::Token, terms: &[Term; LANE_COUNT]) {
        let mut lanes = [[&[0; 4]; LANE_COUNT]; 3];
        let mut negation_mask = 0;
        for (lane, &(point, is_negative)) in terms.iter().enumerate() {
            lanes[0][lane] = &point.factors[usize::from(is_negative)];
            lanes[1][lane] = &point.factors[usize::from(!is_negative)];
            lanes[2][lane] = &point.twice_d_t;
            negation_mask |= u8::from(is_negative) << lane;
        }
        let factors =
            [V::load(token, lanes[0]), V::load(token, lanes[1]), V::load(token, lanes[2])];
        self.add_factors(&factors, negation_mask);
    }

    /// `twice_d_t` counts as negative in the lanes of `negation_mask`.
    #[inline(always)]
    fn add_factors(&mut self, [y_minus_x, y_plus_x, twice_d_t]: &[V; 3], negation_mask: u8) {
        let a = self.y.subtract(&self.x).multiply(y_minus_x);
        let b = self.y.add(&self.x).multiply(y_plus_x);
        let c = self.t.multiply(twice_d_t);
        let d = self.z.add(&self.z);
        let (e, mut f, mut g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        f.swap_lanes(&mut g, negation_mask);
        *self = Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) };
    }

    /// The sums of adjacent lanes: those of `self`, then those of `other`.
    #[inline(always)]
    pub(crate) fn add_adjacent_lanes(mut self, token: V::Token, mut other: Self) -> Self {
        let Self { x, y, z, t } = &mut other;
        self.x.deinterleave_lanes(x);
        self.y.deinterleave_lanes(y);
        self.z.deinterleave_lanes(z);
        self.t.deinterleave_lanes(t);
        // The formulas use the two `z` only as a product.
        self.z = self.z.multiply(z);
        let twice_d_t = t.multiply(&V::load(token, [&TWICE_D; LANE_COUNT]));
        self.add_factors(&[y.subtract(x), y.add(x), twice_d_t], 0);
        self
    }

    /// `x`, `y` and `z` of each lane.
    pub(crate) fn to_coordinates(self) -> [[Element; 3]; LANE_COUNT] {
        let [x, y, z] = [&self.x, &self.y, &self.z].map(V::to_elements);
        std::array::from_fn(|lane| [x[lane], y[lane], z[lane]])
    }
}

/// The encodings of RFC 8032, section 5.1.2. No `z` is zero, so one inversion of their product
/// serves all points (Montgomery's trick).
pub(crate) fn compress_points(points: &[[Element; 3]]) -> Vec<CompressedEdwardsY> {
    let (mut prefix_products, mut product) = (Vec::with_capacity(points.len()), Element::ONE);
    for [_, _, z] in points {
        prefix_products.push(product);
        product = product.multiply(z);
    }
    // Otherwise every encoding would be zero, which a forger can choose as its `R`.
    assert_ne!(product.to_words(), [0; 4], "a sum of curve points has z = 0");
    let mut inverse = product.invert();
    let mut encodings = vec![CompressedEdwardsY([0; 32]); points.len()];
    for (index, [x, y, z]) in points.iter().enumerate().rev() {
        let z_inverse = inverse.multiply(&prefix_products[index]);
        inverse = inverse.multiply(z);
        let [x, mut y] = [x, y].map(|coordinate| coordinate.multiply(&z_inverse).to_words());
        y[3] |= x[0] << 63;
        encodings[index].0.copy_from_slice(y.map(u64::to_le_bytes).as_flattened());
    }
    encodings
}
