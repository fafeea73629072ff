//! Guruswami-Sudan list decoding in GF(2^16): finds every polynomial that passes through enough of
//! the given points, also where too many are wrong for a unique answer.
//!
//! It interpolates a nonzero Q(x, y) with a zero of multiplicity r at each point. If p passes through
//! t points, Q(x, p(x)) has rt zeros. So if its degree is below rt, it is zero, and p is a root of Q.

use reed_solomon_simd::engine::{GF_MODULUS, GfElement, tables};

/// Coefficients, lowest degree first.
type Polynomial = Vec<GfElement>;
/// For each power of y, its polynomial in x.
type Bivariate = Vec<Polynomial>;

#[derive(Clone, Copy)]
pub(super) struct Point {
    pub(super) x: GfElement,
    pub(super) y: GfElement,
}

#[derive(Clone, Copy)]
pub(super) struct ListDecoder {
    pub(super) coefficient_count: usize,
    /// A higher one tolerates more wrong points. The time grows with its fifth power.
    pub(super) multiplicity: usize,
}

impl ListDecoder {
    /// Through how many of `point_count` points a polynomial must pass to be found.
    pub(super) fn compute_min_agreement(self, point_count: usize) -> usize {
        (self.compute_max_degree(point_count) / self.multiplicity + 1).max(self.coefficient_count)
    }

    /// For each polynomial through at least `min_agreement` of `points`, the indexes of those. The
    /// list is complete from [`Self::compute_min_agreement`] on. The points have distinct `x`.
    pub(super) fn list_agreeing_sets(
        self,
        points: &[Point],
        min_agreement: usize,
    ) -> Vec<Vec<usize>> {
        let mut sets = Self { multiplicity: 1, ..self }.decode_points(points);
        // Two polynomials share fewer points than they have coefficients, so few errors exclude a
        // second result. Liars thus cannot cause one slow decoding each.
        let excludes_others =
            |set: &Vec<_>| points.len() - set.len() + self.coefficient_count <= min_agreement;
        if !sets.iter().any(excludes_others) {
            sets = self.decode_points(points);
        }
        sets.retain(|set| set.len() >= min_agreement);
        sets
    }

    fn decode_points(self, points: &[Point]) -> Vec<Vec<usize>> {
        let list_agreeing = |root: Polynomial| {
            let is_agreeing = |point: Point| evaluate_derivative(&root, 0, point.x) == point.y;
            (0..points.len()).filter(|&index| is_agreeing(points[index])).collect()
        };
        self.find_y_roots(self.interpolate_points(points)).map(list_agreeing).collect()
    }

    /// What a factor y adds to the weighted degree, which bounds the degree of Q(x, p(x)).
    fn get_y_weight(self) -> usize {
        (self.coefficient_count - 1).max(1)
    }

    /// The lowest weighted degree at which Q has more coefficients than linear constraints.
    fn compute_max_degree(self, point_count: usize) -> usize {
        let constraint_count = point_count * count_constraints(self.multiplicity);
        let (mut degree, mut monomial_count) = (0, 1);
        while monomial_count <= constraint_count {
            degree += 1;
            monomial_count += degree / self.get_y_weight() + 1;
        }
        degree
    }

    /// Kötter's algorithm. For each leading power of y, the basis has the polynomial of the lowest
    /// weighted degree that meets the constraints so far.
    fn interpolate_points(self, points: &[Point]) -> Bivariate {
        let row_count = self.compute_max_degree(points.len()) / self.get_y_weight() + 1;
        let mut basis = vec![vec![Polynomial::new(); row_count]; row_count];
        (0..row_count).for_each(|power| basis[power][power].push(1));
        let mut degrees = Vec::from_iter((0..row_count).map(|power| power * self.get_y_weight()));
        let orders = (0..self.multiplicity)
            .flat_map(|x_order| (0..self.multiplicity - x_order).map(move |it| (x_order, it)));
        let constraints = points.iter().flat_map(|point| orders.clone().map(move |it| (point, it)));
        for (point, (x_order, y_order)) in constraints {
            let residuals = Vec::from_iter(basis.iter().map(|rows| {
                let values = rows.iter().map(|row| evaluate_derivative(row, x_order, point.x));
                evaluate_derivative(&Vec::from_iter(values), y_order, point.y)
            }));
            let violating = (0..row_count).filter(|&index| residuals[index] != 0);
            let Some(pivot) = violating.clone().min_by_key(|&it| degrees[it]) else { continue };
            let pivot_rows = basis[pivot].clone();
            for index in violating.filter(|&index| index != pivot) {
                let factor = divide(residuals[index], residuals[pivot]);
                for (row, pivot_row) in basis[index].iter_mut().zip(&pivot_rows) {
                    add_multiple(row, pivot_row, factor);
                }
            }
            // Multiplies the pivot by x - point.x.
            for (row, pivot_row) in basis[pivot].iter_mut().zip(&pivot_rows) {
                row.insert(0, 0);
                add_multiple(row, pivot_row, point.x);
            }
            degrees[pivot] += 1;
        }
        let lowest = degrees.into_iter().zip(basis).min_by_key(|(degree, _)| *degree);
        lowest.expect("row_count is positive").1
    }

    /// The Roth-Ruckenstein algorithm, which finds one more coefficient of each root per step. The
    /// result includes every p with Q(x, p(x)) = 0.
    fn find_y_roots(self, bivariate: Bivariate) -> impl Iterator<Item = Polynomial> {
        let mut branches = vec![(Polynomial::new(), bivariate)];
        for _ in 0..self.coefficient_count {
            for (prefix, mut rows) in std::mem::take(&mut branches) {
                remove_x_factors(&mut rows);
                let constants = rows.iter().map(|row| row.first().copied().unwrap_or(0));
                for root in find_roots(constants.collect()) {
                    branches.push(([&prefix[..], &[root]].concat(), substitute_y(&rows, root)));
                }
            }
        }
        branches.into_iter().map(|(root, _)| root)
    }
}

/// The number of derivatives that vanish at a zero of `multiplicity`.
pub(super) fn count_constraints(multiplicity: usize) -> usize {
    multiplicity * (multiplicity + 1) / 2
}

/// Divides by the highest power of x that leaves no remainder.
fn remove_x_factors(rows: &mut Bivariate) {
    let powers = rows.iter().filter_map(|row| row.iter().position(|&it| it != 0));
    let power = powers.min().unwrap_or(0);
    for row in rows {
        row.drain(..power.min(row.len()));
    }
}

/// Q(x, xy + `constant`)
fn substitute_y(rows: &Bivariate, constant: GfElement) -> Bivariate {
    let compute_row = |power| {
        let (mut sum, mut factor) = (Polynomial::new(), 1);
        for (degree, row) in rows.iter().enumerate().skip(power) {
            if is_binomial_odd(degree, power) {
                add_multiple(&mut sum, row, factor);
            }
            factor = multiply(factor, constant);
        }
        [vec![0; power], sum].concat()
    };
    (0..rows.len()).map(compute_row).collect()
}

/// The distinct roots of a nonzero polynomial.
fn find_roots(mut polynomial: Polynomial) -> Vec<GfElement> {
    while polynomial.pop_if(|coefficient| *coefficient == 0).is_some() {}
    match polynomial[..] {
        [] | [_] => Vec::new(),
        [constant, slope] => vec![divide(constant, slope)],
        _ => {
            (0..=GfElement::MAX).filter(|&x| evaluate_derivative(&polynomial, 0, x) == 0).collect()
        }
    }
}

/// The Hasse derivative of `order` at `x`. Order 0 is the polynomial's value.
fn evaluate_derivative(polynomial: &[GfElement], order: usize, x: GfElement) -> GfElement {
    (order..polynomial.len()).rfold(0, |sum, degree| {
        multiply(sum, x) ^ if is_binomial_odd(degree, order) { polynomial[degree] } else { 0 }
    })
}

/// By Lucas's theorem. An even factor is zero in this field.
fn is_binomial_odd(upper: usize, lower: usize) -> bool {
    upper & lower == lower
}

fn add_multiple(sum: &mut Polynomial, term: &[GfElement], factor: GfElement) {
    sum.resize(sum.len().max(term.len()), 0);
    sum.iter_mut().zip(term).for_each(|(sum, &coefficient)| *sum ^= multiply(coefficient, factor));
}

fn multiply(left: GfElement, right: GfElement) -> GfElement {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    if right == 0 { 0 } else { tables::mul(left, log[usize::from(right)], exp, log) }
}

/// `divisor` must not be zero.
pub(super) fn divide(dividend: GfElement, divisor: GfElement) -> GfElement {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    tables::mul(dividend, GF_MODULUS - log[usize::from(divisor)], exp, log)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The indexes of the points on the polynomial through those at `sources`, by Lagrange's formula.
    fn list_agreeing(points: &[Point], sources: &[usize]) -> Vec<usize> {
        let compute_term = |source: usize, x| {
            let others = sources.iter().filter(|&&it| it != source).map(|&it| points[it].x);
            others
                .fold(points[source].y, |y, it| multiply(y, divide(x ^ it, points[source].x ^ it)))
        };
        let compute_value = |x| sources.iter().fold(0, |sum, &it| sum ^ compute_term(it, x));
        (0..points.len()).filter(|&it| compute_value(points[it].x) == points[it].y).collect()
    }

    /// The elements below 16 are a subfield, in which random points lie on many polynomials.
    #[test]
    fn g2_list_decoder_finds_the_same_polynomials_as_an_exhaustive_search() {
        let (mut random, mut ambiguous_count) = (StdRng::seed_from_u64(0), 0);
        for _ in 0..300 {
            let (coefficient_count, multiplicity) =
                (random.random_range(1..=4), random.random_range(1..=4));
            let (point_count, y_limit) = (random.random_range(4..=13), random.random_range(2..=6));
            let create_point = |x| Point { x, y: random.random_range(..y_limit) };
            let points = Vec::from_iter((0..point_count).map(create_point));
            let decoder = ListDecoder { coefficient_count, multiplicity };
            let min_agreement = decoder.compute_min_agreement(points.len());

            let expected: BTreeSet<_> = (0..1usize << point_count)
                .filter(|mask| mask.count_ones() as usize == coefficient_count)
                .map(|mask| Vec::from_iter((0..points.len()).filter(|it| mask >> it & 1 == 1)))
                .map(|sources| list_agreeing(&points, &sources))
                .filter(|set| set.len() >= min_agreement)
                .collect();
            let mut actual = decoder.list_agreeing_sets(&points, min_agreement);
            actual.sort();
            ambiguous_count += usize::from(actual.len() > 1);
            assert_eq!(actual, Vec::from_iter(expected));
        }
        assert!(ambiguous_count > 20, "{ambiguous_count}");
    }
}
