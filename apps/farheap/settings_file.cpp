#include "settings_file.hpp"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>

#include "farheap/errors.hpp"

namespace farheap::cli {
namespace {

std::string setting_text(const toml::node& value, const std::string& place) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* flag = value.as_boolean()) return flag->get() ? "true" : "false";
  throw InvalidArgument(place + ": expected a string, a whole number, true, false or a list");
}

toml::table parse_file(const std::string& path) {
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    throw InvalidArgument(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
}

}  // namespace

std::string Setting::joined() const { return absl::StrJoin(values, ","); }

std::vector<Setting> read_settings(const std::string& path) {
  std::vector<Setting> settings;
  if (path.empty()) return settings;
  for (const auto& [key, value] : parse_file(path)) {
    Setting setting{.flag = fmt::format("--{}", key.str()),
                    .place = fmt::format("{}:{}: {}", path, key.source().begin.line, key.str())};
    std::ranges::replace(setting.flag, '_', '-');
    if (const toml::array* list = value.as_array()) {
      for (const toml::node& item : *list)
        setting.values.push_back(setting_text(item, setting.place));
    } else {
      setting.values.push_back(setting_text(value, setting.place));
    }
    if (!setting.values.empty()) settings.push_back(std::move(setting));
  }
  return settings;
}

}  // namespace farheap::cli
