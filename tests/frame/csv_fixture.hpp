// A fixture that loads CSV text into temporary frames.
#pragma once

#include <sstream>
#include <string>

#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {

class CsvTest : public SmallHeapTest {
 protected:
  static CsvSummary append(DataFrame& frame, const std::string& text,
                           const CsvReadOptions& options = {}) {
    std::istringstream input(text);
    return read_csv(frame, input, options);
  }
  DataFrame load(const std::string& text, const CsvReadOptions& options = {}) {
    auto frame = heap().temporary<DataFrame>();
    append(frame, text, options);
    return frame;
  }
  Table rows(const std::string& text, const CsvReadOptions& options = {}) {
    return table_of(load(text, options));
  }
  std::string fault(const std::string& text, const CsvReadOptions& options = {}) {
    return refusal([&] { load(text, options); });
  }
};

inline std::string repeat(const std::string& line, int times) {
  std::string text;
  while (times-- > 0) text += line;
  return text;
}

}  // namespace farheap::testing
