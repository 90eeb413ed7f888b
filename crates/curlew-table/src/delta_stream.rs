//! Decodes a delta in parts, in memory that does not grow with its size.

use std::io::{self, BufReader, Read, Take};
use std::ops::Range;

use indexmap::IndexSet;

use crate::compression::{
    Column, Dictionary, RecordDecoder, convert_io_error, open_frame, read_header,
};
use crate::encoding::{EncodedRecords, Reader, check_encoding, get_integer_size, validate_records};
use crate::{Delta, Result};

const PART_RECORD_COUNT: usize = 4096;
/// One pass over a dictionary loads the fields of this many records.
const WINDOW_RECORD_COUNT: usize = 1 << 18;

struct ColumnStream<'a> {
    frame: &'a [u8],
    /// The column's position in the decompressed frame.
    range: Range<u64>,
    input: Take<BufReader<Box<dyn Read + 'a>>>,
    buffer: Vec<u8>,
}

impl<'a> ColumnStream<'a> {
    fn open(frame: &'a [u8], range: Range<u64>) -> Result<Self> {
        let mut decoder: Box<dyn Read> = Box::new(open_frame(frame).map_err(convert_io_error)?);
        io::copy(&mut decoder.by_ref().take(range.start), &mut io::sink())
            .map_err(convert_io_error)?;
        Ok(Self {
            frame,
            input: BufReader::new(decoder).take(range.end - range.start),
            range,
            buffer: Vec::new(),
        })
    }
}

impl Column for &mut ColumnStream<'_> {
    fn read_bytes(&mut self, size: usize) -> Result<&[u8]> {
        self.buffer.resize(size, 0);
        (self.input.read_exact(&mut self.buffer)).map_err(convert_io_error)?;
        Ok(&self.buffer)
    }
}

struct DictionaryStream<'a, 'b> {
    index_column: &'b mut ColumnStream<'a>,
    field_column: &'b mut ColumnStream<'a>,
    /// The fields that the windows so far have added, and the records after those windows.
    field_count: usize,
    remaining_record_count: usize,
    /// The dictionary index of each record of the window that is not read yet.
    record_indexes: std::vec::IntoIter<usize>,
    /// The sorted dictionary indexes that the window uses, and their fields.
    field_indexes: Vec<usize>,
    fields: IndexSet<Box<[u8]>>,
}

impl DictionaryStream<'_, '_> {
    fn read_index(&mut self) -> Result<usize> {
        let mut integer = [self.index_column.read_byte()?; 9];
        let size = get_integer_size(integer[0]);
        integer[1..size].copy_from_slice(self.index_column.read_bytes(size - 1)?);
        let distance =
            Reader(&integer).read_limited_integer("dictionary distance", self.field_count)?;
        self.field_count += usize::from(distance == 0);
        Ok(self.field_count - distance.max(1))
    }

    fn load_window(&mut self) -> Result<()> {
        if self.field_count > 0 {
            let column = &mut *self.field_column;
            *column = ColumnStream::open(column.frame, column.range.clone())?;
        }
        let record_count = WINDOW_RECORD_COUNT.min(self.remaining_record_count);
        self.remaining_record_count -= record_count;
        self.field_indexes = Result::from_iter((0..record_count).map(|_| self.read_index()))?;
        self.record_indexes = self.field_indexes.clone().into_iter();
        self.field_indexes.sort_unstable();
        self.field_indexes.dedup();
        self.fields.clear();
        for index in 0..self.field_count {
            let size = self.field_column.read_byte()?;
            let field = self.field_column.read_bytes(size.into())?;
            if self.field_indexes.get(self.fields.len()) == Some(&index) {
                // Only repeated fields could lengthen the passes without taking space in the input.
                let is_new = self.fields.insert(field.into());
                check_encoding(
                    is_new,
                    "index of a repeated field",
                    index,
                    "distinct fields",
                )?;
            }
        }
        Ok(())
    }
}

impl Dictionary for DictionaryStream<'_, '_> {
    fn read_field(&mut self) -> Result<&[u8]> {
        if self.record_indexes.len() == 0 {
            self.load_window()?;
        }
        let index = (self.record_indexes.next()).expect("only `record_count` fields are read");
        Ok(&self.fields[self.field_indexes.partition_point(|other| *other < index)])
    }
}

pub(crate) struct DeltaStream<'a> {
    record_count: usize,
    columns: Vec<ColumnStream<'a>>,
}

impl<'a> DeltaStream<'a> {
    pub fn open(bytes: &'a [u8], max_record_count: usize) -> Result<Self> {
        let mut reader = Reader(bytes);
        let (record_count, column_sizes) = read_header(&mut reader, max_record_count)?;
        let mut offset = 0;
        let open_column = |size: usize| {
            offset += size as u64;
            ColumnStream::open(reader.0, offset - size as u64..offset)
        };
        let columns = Result::from_iter(column_sizes.into_iter().map(open_column))?;
        Ok(Self {
            record_count,
            columns,
        })
    }

    /// Returns the valid parts in key order. The caller must stop at an error.
    pub fn iter_parts(&mut self) -> impl Iterator<Item = Result<Delta>> {
        let (record_count, mut last_record) = (self.record_count, Vec::new());
        let columns = self
            .columns
            .first_chunk_mut()
            .expect("all columns are open");
        let mut decoder = RecordDecoder::new(columns.each_mut(), |index_column, field_column| {
            DictionaryStream {
                index_column,
                field_column,
                field_count: 0,
                remaining_record_count: record_count,
                record_indexes: Default::default(),
                field_indexes: Vec::new(),
                fields: IndexSet::new(),
            }
        });
        (0..record_count)
            .step_by(PART_RECORD_COUNT)
            .map(move |index| {
                let part_count = PART_RECORD_COUNT.min(record_count - index);
                let bytes = decoder.append_records(
                    std::mem::take(&mut last_record),
                    part_count,
                    usize::MAX,
                )?;
                validate_records(&bytes)?;
                last_record.extend(
                    EncodedRecords(&bytes)
                        .last()
                        .into_iter()
                        .flat_map(|record| record.0),
                );
                Ok(Delta::from_sorted(
                    EncodedRecords(&bytes).skip(usize::from(index > 0)),
                ))
            })
    }

    pub fn check_end(&self) -> Result<()> {
        let byte_count = self
            .columns
            .iter()
            .map(|column| column.input.limit() as usize)
            .sum();
        check_encoding(byte_count == 0, "trailing_byte_count", byte_count, "0")
    }
}
