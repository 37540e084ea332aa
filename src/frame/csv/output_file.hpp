// Writes a file so that a failure at any point leaves the old one whole.
#pragma once

#include <filesystem>
#include <iosfwd>

#include "farheap/function_ref.hpp"

namespace farheap::frame {

/// Fills a draft beside the file that `path` leads to, and then renames it over that file. A
/// device, a pipe or an open descriptor such as /dev/stdout is written through. Throws `Error`.
void write_whole_file(const std::filesystem::path& path, FunctionRef<void(std::ostream&)> fill);

}  // namespace farheap::frame
