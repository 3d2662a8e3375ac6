//! Names that differ in one number.

use shoal_proto::Name;

/// No sum of steps overflows with so many.
const MOST_DIGITS: usize = 16;

/// A name, cut around the number in which it differs from the one before.
pub struct Series<'a> {
    before: &'a [u8],
    number: i64,
    /// Up to which the number is filled with zeros.
    width: usize,
    after: &'a [u8],
    pub step: i64,
}

impl<'a> Series<'a> {
    pub fn of(earlier: &Name, name: &'a Name) -> Option<Self> {
        let (earlier, name) = (earlier.as_bytes(), name.as_bytes());
        let same = earlier.iter().zip(name).take_while(|(a, b)| a == b).count();
        let start = same - name[..same].iter().rev().take_while(|it| it.is_ascii_digit()).count();
        let (earlier_digits, earlier_number, earlier_after) = leading_number(&earlier[start..])?;
        let (digits, number, after) = leading_number(&name[start..])?;
        // From 1000 down to 999 a name cannot tell whether it will get a zero, but the step after that can.
        let width = if name[start] == b'0' && digits == earlier_digits { digits } else { 0 };
        let (before, step) = (&name[..start], number - earlier_number);
        (after == earlier_after).then_some(Self { before, number, width, after, step })
    }

    /// The name whose number is higher by `offset`.
    pub fn name(&self, offset: i64) -> Option<Name> {
        let (number, width) = (u64::try_from(self.number + offset).ok()?, self.width);
        Name::new([self.before, format!("{number:0width$}").as_bytes(), self.after].concat()).ok()
    }
}

/// How many digits `text` begins with, their value, and the rest.
fn leading_number(text: &[u8]) -> Option<(usize, i64, &[u8])> {
    let (digits, rest) = text.split_at(text.iter().take_while(|it| it.is_ascii_digit()).count());
    let digits = str::from_utf8(digits).ok().filter(|it| it.len() <= MOST_DIGITS)?;
    Some((digits.len(), digits.parse().ok()?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(earlier: &str, name: &str) -> Option<String> {
        let [earlier, name] = [earlier, name].map(|it| Name::new(it).unwrap());
        let series = Series::of(&earlier, &name)?;
        Some(String::from_utf8(series.name(series.step)?.as_bytes().into()).unwrap())
    }

    #[test]
    fn a_series_goes_on_in_the_one_number_that_has_changed() {
        for [earlier, name, following] in [
            ["8", "9", "10"],
            ["part.9", "part.10", "part.11"],
            ["out.0098.h5", "out.0099.h5", "out.0100.h5"],
            ["tas_1990_r1i1.nc4", "tas_2000_r1i1.nc4", "tas_2010_r1i1.nc4"],
            ["rank0048", "rank0032", "rank0016"],
        ] {
            assert_eq!(next(earlier, name).as_deref(), Some(following));
        }
        for [earlier, name] in [["a", "b"], ["1.1", "2.2"], ["x1", "y2"], ["f", "f1"], ["3", "1"]] {
            assert_eq!(next(earlier, name), None);
        }
        assert_eq!(next(&"1".repeat(30), &"2".repeat(30)), None);
    }
}
