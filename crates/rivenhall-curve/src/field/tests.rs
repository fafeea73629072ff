//! Compares each implementation with big integers. Random curve points almost never have limbs that
//! cause a long carry, so these tests choose the limbs.

use num_bigint::BigUint;
use rand::prelude::*;

use super::*;

/// By limb and lane.
type Limbs<const LIMB_COUNT: usize, const LANE_COUNT: usize> = [[u64; LANE_COUNT]; LIMB_COUNT];

fn read_words(words: Words) -> BigUint {
    BigUint::from_bytes_le(words.map(u64::to_le_bytes).as_flattened())
}

/// The invariant of `V` is that a limb of `b` bits is below `2^b + 2^excess_bits`.
fn check_operations<
    V: FieldVector<LANE_COUNT>,
    const LIMB_COUNT: usize,
    const LANE_COUNT: usize,
>(
    token: V::Token,
    limb_bits: [u64; LIMB_COUNT],
    excess_bits: u32,
    create_vector: fn(Limbs<LIMB_COUNT, LANE_COUNT>) -> V,
    get_limbs: fn(V) -> Limbs<LIMB_COUNT, LANE_COUNT>,
) {
    let modulus = (BigUint::from(1_u8) << 255) - 19_u8;
    let get_max_limb = |bits: u64| (1_u64 << bits) + (1 << excess_bits) - 1;
    let read_lane = |vector: V, lane: usize| {
        (get_limbs(vector).iter().zip(limb_bits)).rfold(BigUint::ZERO, |value, (limb, bits)| {
            assert!(limb[lane] <= get_max_limb(bits), "a limb of {bits} bits is {limb:x?}");
            (value << bits) + limb[lane]
        })
    };
    let mut generator = StdRng::seed_from_u64(0);
    let mut generate_limb = |bits: u64| {
        let (mask, max_limb) = ((1 << bits) - 1, get_max_limb(bits));
        match generator.random_range(0..6) {
            0 => generator.random_range(0..=max_limb),
            1 | 2 => [0, 1, mask - 19, mask - 18, mask + 1, max_limb][generator.random_range(0..6)],
            _ => mask,
        }
    };
    let mut generate_limbs = |()| limb_bits.map(|bits| [bits; LANE_COUNT].map(&mut generate_limb));
    let largest = limb_bits.map(|bits| [get_max_limb(bits); LANE_COUNT]);
    let zero = [[0; LANE_COUNT]; LIMB_COUNT];
    let random = (0..10_000).map(|_| [(); 2].map(&mut generate_limbs));
    for operands in random.chain([[largest, largest], [zero, largest], [largest, zero]]) {
        let [left, right] = operands.map(create_vector);
        let check_result = |result: V, compute: &dyn Fn(BigUint, BigUint) -> BigUint| {
            for (lane, element) in result.to_elements().into_iter().enumerate() {
                let expected = compute(read_lane(left, lane), read_lane(right, lane)) % &modulus;
                assert!(element.0.iter().all(|&limb| limb < (1 << 51) + (1 << 46)));
                assert_eq!(read_lane(result, lane) % &modulus, expected);
                assert_eq!(read_words(element.to_words()), expected);
            }
        };
        let words = left.to_elements().map(Element::to_words);
        check_result(left, &|left, _| left);
        check_result(V::load(token, words.each_ref()), &|left, _| left);
        check_result(left.add(&right), &|left, right| left + right);
        check_result(left.subtract(&right), &|left, right| left + &modulus * 2_u8 - right);
        check_result(left.multiply(&right), &|left, right| left * right);
        let (element, inverse) = (read_words(words[0]), left.to_elements()[0].invert());
        let expected = BigUint::from(element != BigUint::ZERO);
        assert_eq!(element * read_words(inverse.to_words()) % &modulus, expected);
    }
}

#[test]
fn operations_match_big_integers_at_the_limb_boundaries() {
    use bytemuck::must_cast;

    check_operations((), [51; 5], 46, |it| Element(must_cast(it)), |it| must_cast(it.0));
    #[cfg(target_arch = "x86_64")]
    if let Some(token) = ifma::detect_support() {
        let create_vector = |limbs| ifma::Vector(must_cast(limbs));
        check_operations(token, [51; 5], 18, create_vector, |it| must_cast(it.0));
    }
}
