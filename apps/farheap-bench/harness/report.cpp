#include "harness/report.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace farheap::bench {
namespace {

using Json = nlohmann::ordered_json;

std::string encode(std::string_view text) {
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string encode(double value) {
  if (!std::isfinite(value)) return "null";
  return std::abs(value) >= 1e4 ? fmt::format("{:.0f}", value) : fmt::format("{:.5g}", value);
}

std::string encode(const Report& object) { return object.json(); }

template <class T>
std::string encode_all(const std::vector<T>& values) {
  std::vector<std::string> encoded;
  encoded.reserve(values.size());
  for (const T& value : values) encoded.push_back(encode(value));
  return fmt::format("[{}]", fmt::join(encoded, ","));
}

}  // namespace

void note(std::string_view line) { fmt::print(stderr, "{}\n", line); }

Report Report::parse(std::string_view json) {
  Report report;
  const Json object = Json::parse(json);
  for (const auto& field : object.items()) {
    if (field.value().is_number_float()) {
      report.set(field.key(), field.value().get<double>());
    } else {
      report.set_encoded(field.key(), field.value().dump());
    }
  }
  return report;
}

Report& Report::set(std::string_view name, double value) {
  return set_encoded(name, encode(value));
}

Report& Report::set(std::string_view name, std::string_view text) {
  return set_encoded(name, encode(text));
}

Report& Report::set(std::string_view name, const Report& object) {
  return set_encoded(name, encode(object));
}

Report& Report::set(std::string_view name, const std::vector<double>& values) {
  return set_encoded(name, encode_all(values));
}

Report& Report::set(std::string_view name, const std::vector<Report>& objects) {
  return set_encoded(name, encode_all(objects));
}

Report& Report::merge(const Report& other) {
  for (const auto& [name, json] : other.fields_) set_encoded(name, json);
  return *this;
}

Report& Report::set_encoded(std::string_view name, std::string json) {
  const auto found = std::ranges::find(fields_, name, &decltype(fields_)::value_type::first);
  if (found == fields_.end()) {
    fields_.emplace_back(name, std::move(json));
  } else {
    found->second = std::move(json);
  }
  return *this;
}

double Report::number(std::string_view name) const {
  const auto found = std::ranges::find(fields_, name, &decltype(fields_)::value_type::first);
  if (found == fields_.end()) return 0;
  const Json value = Json::parse(found->second);
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  return value.is_number() ? value.get<double>() : 0;
}

std::string Report::json() const {
  std::string text;
  for (const auto& [name, json] : fields_) {
    text += fmt::format("{}{}:{}", text.empty() ? "" : ",", encode(name), json);
  }
  return "{" + text + "}";
}

}  // namespace farheap::bench
