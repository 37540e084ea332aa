// Batches to and from other libraries, through the Arrow C data interface. No Arrow library is
// needed. A batch is a struct array with a child for each column.
//
// Both calls are thread-safe.
#pragma once

#include <cstdint>

#include "farheap/batch.hpp"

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

namespace farheap {

/// Fills both structures, which the receiver then owns and releases. Numbers and text are handed
/// over without a copy, as int64, float64, large_utf8, timestamp[us] and bool. A column in which
/// this batch has a string that is not UTF-8 goes as large_binary.
void export_arrow(Batch batch, ArrowSchema* schema, ArrowArray* array);

/// Copies the rows, and releases both structures even if it throws. It takes integers and floating
/// point of any width, bool, utf8, large_utf8, binary, large_binary, timestamps, dates, null, and
/// dictionaries of these. Any other type, or a value that would change, throws `InvalidArgument`
/// with the column's name.
Batch import_arrow(ArrowSchema* schema, ArrowArray* array);

}  // namespace farheap
