//! Finds an inventory's separator, header and rows.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};

use super::{fold_text, parse_address};

const DELIMITERS: [u8; 4] = *b",;\t|";
pub const COLUMN_NAMES: [&str; 5] = ["name", "address", "rack", "weight", "data_disks"];
/// The columns before `weight`.
pub const REQUIRED_COLUMN_COUNT: usize = 3;
const MASS_UNITS: [&str; 3] = ["kg", "lb", "lbs"];

/// The field index of each of [`COLUMN_NAMES`].
type Columns = [Option<usize>; 5];

const HEADERLESS_COLUMNS: Columns = [Some(0), Some(1), Some(2), Some(3), None];

/// A record that is not blank.
pub struct Row<'a> {
    /// The number of its first line.
    pub line: usize,
    /// The record as the file has it.
    text: &'a str,
    record: StringRecord,
}

/// The rows of servers, and the meaning of their fields.
pub struct Table<'a> {
    header: Option<StringRecord>,
    columns: Columns,
    pub rows: Vec<Row<'a>>,
    /// The lines of comments that have an address.
    pub commented_lines: Vec<usize>,
}

/// Returns whether `field` is a spreadsheet's error value, such as `#N/A` or `#REF!`.
pub fn is_error_value(field: &str) -> bool {
    field == "#N/A"
        || (field.starts_with('#') && field.ends_with(['!', '?']) && !field.contains(' '))
}

impl Row<'_> {
    fn has_address(&self) -> bool {
        self.record.iter().any(|field| parse_address(field).is_ok())
    }

    fn is_comment(&self) -> bool {
        self.text.trim_start_matches(' ').starts_with('#') && !is_error_value(&self.record[0])
    }

    /// Fails if a stray quote has joined later rows to this one. The reader accepts a quoted field
    /// that runs to the end of the file, or to the next stray quote.
    fn check_quotes(&self, delimiter: u8) -> Result<()> {
        let is_unbalanced = self.text.matches('"').count() % 2 == 1;
        let resembles_row = |text: &str| {
            let mut fields = text.split(char::from(delimiter));
            fields.clone().count() >= REQUIRED_COLUMN_COUNT
                && (is_unbalanced || fields.any(|field| parse_address(field.trim()).is_ok()))
        };
        ensure!(
            self.text.lines().count() == 1
                || !self.record.iter().flat_map(str::lines).any(resembles_row),
            "line {}: a quote is not closed, so line {} would be part of its field",
            self.line,
            self.line + 1
        );
        Ok(())
    }
}

impl<'a> Table<'a> {
    /// Parses `text`, whose lines end in LF. Rows above the header are titles. Without a header, the
    /// columns are in the order of [`COLUMN_NAMES`].
    pub fn parse_text(text: &'a str) -> Result<Self> {
        let mut headerless = None;
        for delimiter in DELIMITERS {
            let rows = read_rows(text, delimiter)?;
            if let Some(header) = find_header(&rows)? {
                return Self::from_rows(rows, delimiter, Some(header));
            }
            let first = rows.iter().find(|row| !row.is_comment());
            if first.is_none_or(|row| row.record.get(1).is_some_and(|field| field.contains(':'))) {
                headerless.get_or_insert((rows, delimiter));
            }
        }
        let (rows, delimiter) = headerless.context(
            "no header row with the columns name, address and rack, and the first row is not \
             name,host:port,rack[,weight]",
        )?;
        Self::from_rows(rows, delimiter, None)
    }

    /// `header` has the header's index in `rows`, and its columns.
    fn from_rows(
        rows: Vec<Row<'a>>,
        delimiter: u8,
        header: Option<(usize, Columns)>,
    ) -> Result<Self> {
        rows.iter().try_for_each(|row| row.check_quotes(delimiter))?;
        let mut table = Self {
            header: header.map(|(index, _)| rows[index].record.clone()),
            columns: header.map_or(HEADERLESS_COLUMNS, |(_, columns)| columns),
            rows: Vec::new(),
            commented_lines: Vec::new(),
        };
        for row in rows.into_iter().skip(header.map_or(0, |(index, _)| index + 1)) {
            if row.is_comment() {
                table.commented_lines.extend(row.has_address().then_some(row.line));
            } else if table.header.as_ref() != Some(&row.record) {
                // Concatenated exports repeat the header.
                table.rows.push(row);
            }
        }
        Ok(table)
    }

    /// Returns the fields of `row` in the order of [`COLUMN_NAMES`]. An absent one is empty.
    pub fn get_fields<'r>(&self, row: &'r Row) -> [&'r str; 5] {
        self.columns.map(|index| index.and_then(|index| row.record.get(index)).unwrap_or_default())
    }

    /// Fails if `row` has a value beyond the last column.
    pub fn check_field_count(&self, row: &Row) -> Result<()> {
        let column_count = self.columns.iter().flatten().count();
        let field_count = self.header.as_ref().map_or(column_count, StringRecord::len);
        ensure!(
            row.record.iter().skip(field_count).all(str::is_empty),
            "expected at most {field_count} fields, found {}",
            row.record.len()
        );
        Ok(())
    }

    /// Returns the header of each column that has a value and no meaning.
    pub fn list_ignored_columns(&self) -> Vec<&str> {
        let is_ignored = |index: usize| {
            !self.columns.contains(&Some(index))
                && self
                    .rows
                    .iter()
                    .any(|row| row.record.get(index).is_some_and(|it| !it.is_empty()))
        };
        let fields = self.header.iter().flatten().enumerate();
        fields.filter(|(index, _)| is_ignored(*index)).map(|(_, field)| field).collect()
    }
}

fn read_rows(text: &str, delimiter: u8) -> Result<Vec<Row<'_>>> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).trim(Trim::All).delimiter(delimiter);
    let (mut reader, mut record) = (builder.from_reader(text.as_bytes()), StringRecord::new());
    let (mut rows, mut next_line, mut start) = (Vec::new(), 1, 0);
    while reader.read_record(&mut record)? {
        // This includes the blank lines that the reader has skipped.
        let consumed = &text[start..reader.position().byte() as usize];
        let record_text = consumed.trim_start_matches('\n');
        if record.iter().any(|field| !field.is_empty()) {
            let line = next_line + consumed.len() - record_text.len();
            rows.push(Row { line, text: record_text, record: record.clone() });
        }
        start += consumed.len();
        next_line += consumed.matches('\n').count();
    }
    Ok(rows)
}

/// Returns the header's index and columns. A header below a server would turn that into a title.
fn find_header(rows: &[Row]) -> Result<Option<(usize, Columns)>> {
    for (index, row) in rows.iter().take_while(|row| !row.has_address()).enumerate() {
        if let Some(columns) =
            parse_header(&row.record).with_context(|| format!("line {}", row.line))?
        {
            return Ok(Some((index, columns)));
        }
    }
    Ok(None)
}

/// Returns the columns that `record` names, or `None` if a required one is missing.
///
/// Case and punctuation do not matter. The weight's header may have more words, such as a unit.
fn parse_header(record: &StringRecord) -> Result<Option<Columns>> {
    let split_words = |field: &str| -> Vec<String> {
        let folded = fold_text(field).to_lowercase();
        let words = folded.split(|character: char| !character.is_alphanumeric());
        words.filter(|word| !word.is_empty()).map(String::from).collect()
    };
    let headers: Vec<_> = record.iter().map(split_words).collect();
    let matches = COLUMN_NAMES.map(|name| {
        let is_match = |words: &[String]| match name {
            "weight" => {
                words.iter().any(|word| word.starts_with(name))
                    && !words.iter().any(|word| MASS_UNITS.contains(&word.as_str()))
            }
            _ => words.iter().eq(name.split('_')),
        };
        (0..headers.len()).filter(|index| is_match(&headers[*index])).collect::<Vec<_>>()
    });
    if matches[..REQUIRED_COLUMN_COUNT].iter().any(Vec::is_empty) {
        return Ok(None);
    }
    for (name, indexes) in COLUMN_NAMES.iter().zip(&matches) {
        if let [first, second, ..] = indexes[..] {
            bail!(
                "column {name:?} appears twice, as {:?} and {:?}",
                &record[first],
                &record[second]
            );
        }
    }
    Ok(Some(matches.map(|indexes| indexes.first().copied())))
}
