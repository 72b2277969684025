//! What a charter's named sums reveal.

use wardround_protocol::Charter;

/// A section that begins with an empty line, or nothing if the study has no named sums.
pub fn describe(charter: &Charter) -> String {
    if charter.sums.is_empty() {
        return String::new();
    }
    let arrays = String::from_iter(charter.sums.0.iter().map(|(name, array)| {
        let (name, shape, limit) = (name.escape_debug(), &array.shape, array.limit.0);
        format!("- In every round, a hospital sends `{name}`: {} number(s) in the shape {shape:?}, each of size up to {limit:e}.\n", array.values())
    }));
    let sites = if charter.keeps_its_sites() {
        "Two totals that differ in one hospital would give that hospital's own numbers. So all hospitals are one team, \
         and the study waits for one that is missing. Only the root can let it go on without a hospital that it has \
         counted, by a revision. A coordinator that lies can break this rule."
    } else {
        "The hospitals in the totals may change from round to round, as the accepted risk above says."
    };
    format!(
        "\n\nNamed sums\n\
         {arrays}\
         - These are masked like the update, but are not weighted, clipped or blurred. Their exact totals are in every version, for all who may read it.\n\
         - The least cell does not cover them. A total can show a count of one patient, or a cell that only one hospital fills. \
         A hospital with most of the records makes up most of a total. If its records change between rounds, the totals can show how.\n\
         - {sites}\n\
         - One hospital can falsify a total by as much as these limits allow, and the trainers may build the next model on it."
    )
}
