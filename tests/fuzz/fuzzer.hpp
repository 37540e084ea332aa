// What every fuzzer shares. Each defines `fuzz`, which must not crash, hang or leak on any input.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <string_view>

#include "base/check.hpp"
#include "farheap/errors.hpp"

namespace farheap {

void fuzz(std::string_view input);

inline FuzzedDataProvider choices_from(std::string_view input) {
  return {reinterpret_cast<const std::uint8_t*>(input.data()), input.size()};
}

/// `InvalidArgument` is the one right way to refuse an input. Any other exception is a finding.
inline bool accepts(const auto& use_input) {
  try {
    use_input();
    return true;
  } catch (const InvalidArgument&) {
    return false;
  }
}

}  // namespace farheap

// NOLINTNEXTLINE(misc-definitions-in-headers): each fuzzer is a program of one source file.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  farheap::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
