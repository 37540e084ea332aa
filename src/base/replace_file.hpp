#pragma once

#include <filesystem>
#include <string_view>
#include <system_error>

namespace farheap {

/// A power cut leaves the old text or the new, and the new once this has succeeded.
[[nodiscard]] std::error_code replace_file(const std::filesystem::path& file,
                                           std::string_view text);

}  // namespace farheap
