// Reads a node's TOML file as if each setting were a flag: `secret_file = "x"` is
// `--secret-file=x`.
#pragma once

#include <string>
#include <vector>

namespace farheap::cli {

struct Setting {
  std::string flag;
  std::vector<std::string> values;  // Several for an array.
  std::string place;                // The file, line and name, for errors.

  /// The values, separated by commas.
  std::string joined() const;
};

/// An empty path has no settings. Throws `InvalidArgument`.
std::vector<Setting> read_settings(const std::string& path);

}  // namespace farheap::cli
