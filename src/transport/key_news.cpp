#include "transport/key_news.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/plain_text.hpp"

namespace farheap::transport {

std::optional<KeyNews> KeyNews::parse(std::string_view text) {
  std::istringstream words = plain_stream(std::string(text));
  KeyNews news;
  if (!(words >> news.own_step >> news.latest.number >> news.latest.file >> news.latest.in_use >>
        news.is_confirmed))
    return std::nullopt;
  for (std::string field, name; words >> field;) {
    words >> name;
    if (field == "secret") {
      news.latest.secrets.insert(name);
    } else if (field == "tenant") {
      Generations& generations = news.latest.tenants[name];
      words >> generations.oldest >> generations.newest;
    } else {
      return std::nullopt;
    }
    if (!words) return std::nullopt;
  }
  if (news.latest.secrets.empty()) return std::nullopt;
  return news;
}

std::string KeyNews::to_text() const {
  std::string text = fmt::format("{} {} {} {} {:d}", own_step, latest.number, latest.file,
                                 latest.in_use, is_confirmed);
  for (const std::string& secret : latest.secrets) text += " secret " + secret;
  for (const auto& [name, generations] : latest.tenants) {
    text += fmt::format(" tenant {} {} {}", name, generations.oldest, generations.newest);
  }
  return text;
}

}  // namespace farheap::transport
