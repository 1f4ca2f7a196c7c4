//! Numbers with a point or an exponent, for columns of integers. Those would be given the very text, and take only digits.

use tokio_postgres::types::Type;

pub(super) const TYPES: [Type; 3] = [Type::INT2, Type::INT4, Type::INT8];

/// It is true of all JSON that has such a number, and much quicker than parsing that.
pub(super) fn may_need_rounding(json: &str) -> bool {
    json.as_bytes().windows(2).any(|pair| pair[0].is_ascii_digit() && matches!(pair[1], b'.' | b'e' | b'E'))
}

/// The integer that is nearest to such a number, with a half going away from zero, as the server rounds it. The JSON may
/// be text, as a decimal is, but must then be whole: "1.1" and "1.2" may be two keys. It gives nothing for any other
/// value, or one that is far too large, and the server judges those.
pub(super) fn rounded(json: &str) -> Option<i128> {
    let number = Some(json.trim_matches('"')).filter(|it| may_need_rounding(it))?;
    let (sign, size) = number.strip_prefix('-').map_or((1, number), |size| (-1, size));
    let (mantissa, exponent) = size.split_once(['e', 'E']).unwrap_or((size, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = whole.chars().chain(fraction.chars()).map(|it| it.to_digit(10)).collect::<Option<Vec<_>>>()?;
    let point = whole.len() as isize + isize::from(exponent.parse::<i16>().ok()?);
    let digit =
        |place: isize| i128::from(usize::try_from(place).ok().and_then(|it| digits.get(it)).map_or(0, |it| *it));
    if json.starts_with('"') && (point.max(0)..digits.len() as isize).any(|place| digit(place) > 0) {
        return None;
    }
    let floor = (0..point).try_fold(0_i128, |sum, place| sum.checked_mul(10)?.checked_add(digit(place)))?;
    Some(sign * floor.checked_add(i128::from(digit(point) >= 5))?)
}

#[cfg(test)]
#[test]
fn numbers_are_rounded_exactly_and_all_else_is_left() {
    let numbers = [
        ("250.0", 250),
        ("2.5", 3),
        ("-2.5", -3),
        ("-0.4", 0),
        ("\"3.00\"", 3),
        ("\"1E+2\"", 100),
        ("5e-1", 1),
        ("5e-300", 0),
        ("9007199254740993.49999999999999999999", 9_007_199_254_740_993),
    ];
    for (json, expected) in numbers {
        assert_eq!(rounded(json), Some(expected), "{json}");
    }
    for json in ["7", "null", "1e300", "\"0x1e5\"", "\"1.2.3\"", "\"1e\"", "[1.5]", "\"1.1\"", "\"NaN\""] {
        assert_eq!(rounded(json), None, "{json}");
    }
}
