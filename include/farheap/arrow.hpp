// Rows to and from other libraries, through the Arrow C data interface. No Arrow library is
// needed. A batch is a struct array with a child for each column.
//
// The calls are thread-safe.
#pragma once

#include <cstdint>
#include <functional>

#include "farheap/batch.hpp"
#include "farheap/dataframe.hpp"

// The interface's own definitions, under the guard that it prescribes.
#ifndef ARROW_C_DATA_INTERFACE
#define ARROW_C_DATA_INTERFACE

#define ARROW_FLAG_DICTIONARY_ORDERED 1
#define ARROW_FLAG_NULLABLE 2
#define ARROW_FLAG_MAP_KEYS_SORTED 4

extern "C" {

struct ArrowSchema {
  const char* format;
  const char* name;
  const char* metadata;
  std::int64_t flags;
  std::int64_t n_children;
  ArrowSchema** children;
  ArrowSchema* dictionary;
  void (*release)(ArrowSchema*);
  void* private_data;
};

struct ArrowArray {
  std::int64_t length;
  std::int64_t null_count;
  std::int64_t offset;
  std::int64_t n_buffers;
  std::int64_t n_children;
  const void** buffers;
  ArrowArray** children;
  ArrowArray* dictionary;
  void (*release)(ArrowArray*);
  void* private_data;
};
}

#endif

#ifndef ARROW_C_STREAM_INTERFACE
#define ARROW_C_STREAM_INTERFACE

extern "C" {

struct ArrowArrayStream {
  int (*get_schema)(ArrowArrayStream*, ArrowSchema* out);
  int (*get_next)(ArrowArrayStream*, ArrowArray* out);
  const char* (*get_last_error)(ArrowArrayStream*);
  void (*release)(ArrowArrayStream*);
  void* private_data;
};
}

#endif

namespace farheap {

/// Fills both structures, which the receiver then owns and releases. The types are int64, float64,
/// large_utf8, large_binary, timestamp[us], timestamp[ns], duration, decimal128(38) and bool. A
/// column in which this batch has a string that is not UTF-8 goes as large_binary.
void export_arrow(Batch batch, ArrowSchema* schema, ArrowArray* array);

/// A stream of the rows that the view has now, in order. From the first `get_next`, a thread runs
/// the query a few batches ahead, and releasing the stream stops it. A stream's types cannot
/// change, so a string that is not UTF-8 is an error. The heap must stay open while it is read.
/// `get_next` calls `poll` about every 50 ms. If that throws, the query stops and the stream fails.
void export_arrow(const FrameView& rows, ArrowArrayStream* stream, std::function<void()> poll = {});

/// Copies the rows, and releases both structures even if it throws. It takes integers and floating
/// point of any width, decimals, bool, strings, binary and views of them, timestamps, dates,
/// durations, null, and dictionaries of these. Any other type, or a value that would change, throws
/// `InvalidArgument` with the column's name. Binary becomes plain strings.
Batch import_arrow(ArrowSchema* schema, ArrowArray* array);

/// Appends a whole stream of such batches atomically and within the budget, and returns how many
/// rows that was. Binary stays binary. It releases the stream even if it throws.
std::uint64_t append_arrow(DataFrame& frame, ArrowArrayStream* stream,
                           const QueryOptions& options = {});

}  // namespace farheap
