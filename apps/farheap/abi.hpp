// What the bytes of a stored value depend on, besides its type. Values are stored as they lie in
// memory, so they mean the same only on machines that agree on all of this.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire.hpp"

namespace farheap::cli {

/// Exports hold these, so neither a name nor the form of its value may change.
struct AbiTrait {
  std::string name;
  std::string value;
  FARHEAP_FIELDS(name, value)
};

std::vector<AbiTrait> own_abi();

/// Throws `Error`, naming the file and each trait in which this machine differs.
void check_abi(const std::vector<AbiTrait>& written_with, std::string_view file);

}  // namespace farheap::cli
