#include "client/site.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <optional>
#include <set>
#include <system_error>
#include <vector>

#include "base/kernel_files.hpp"
#include "protocol/object.hpp"

namespace farheap::client {
namespace {

namespace fs = std::filesystem;

/// Linux gives the namespace that it starts with this number.
constexpr std::string_view kMachinesOwnHostNames = "uts:[4026531838]";

std::string text_of_file(const fs::path& path) { return KernelFiles().read(path).value_or(""); }

std::string target_of_link(const fs::path& path) {
  std::error_code none;
  return fs::read_symlink(path, none).string();
}

std::uint64_t site_hash(std::string_view text) {
  return text.empty() ? 0 : protocol::key_hash(0, text);
}

std::string addresses_of_cards(const fs::path& root) {
  std::set<std::string> cards;
  std::error_code error;
  for (fs::directory_iterator link(root / "sys/class/net", error); link != fs::directory_iterator();
       link.increment(error)) {
    if (fs::exists(link->path() / "device", error))
      cards.insert(text_of_file(link->path() / "address"));
  }
  return absl::StrJoin(cards, "");
}

/// Empty if another socket has the name, or none can be made.
FileDescriptor bind_name_of(std::uint64_t token) {
  FileDescriptor named =
      FileDescriptor::close_on_fork([] { return socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0); });
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "farheap-owner-{:x}", site_hash(std::to_string(token)));
  if (bind(named.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    named.reset();
  return named;
}

}  // namespace

Site Site::here(const fs::path& root) {
  const std::uint64_t boot = site_hash(text_of_file(root / "proc/sys/kernel/random/boot_id"));
  if (boot == 0) return {};
  const std::string id = text_of_file(root / "etc/machine-id");
  const std::string cards = addresses_of_cards(root);
  const std::string host = text_of_file(root / "proc/sys/kernel/hostname") + cards;
  const std::string network = target_of_link(root / "proc/thread-self/ns/net");
  // Copies of a disk image may share the ID and the host name, so only cards tell them apart.
  const bool names_machine =
      !id.empty() && !cards.empty() &&
      target_of_link(root / "proc/thread-self/ns/uts") == kMachinesOwnHostNames;
  // Copies of a running machine share its boot, and its namespaces' numbers.
  return {names_machine ? site_hash(id + host) : 0, boot,
          network.empty() ? 0 : site_hash(network + host)};
}

Site Site::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '.');
  Site site;
  const bool is_site = parts.size() == 3 && absl::SimpleHexAtoi(parts[0], &site.machine) &&
                       absl::SimpleHexAtoi(parts[1], &site.boot) &&
                       absl::SimpleHexAtoi(parts[2], &site.network);
  return is_site ? site : Site{};
}

std::string Site::text() const { return fmt::format("{:x}.{:x}.{:x}", machine, boot, network); }

// A namespace's number is used again only once its last socket has closed.
bool Site::has_seen_end(const Site& other, std::uint64_t token) const {
  if (boot == 0 || other.boot == 0) return false;
  if (boot != other.boot) return machine != 0 && machine == other.machine;
  return network != 0 && network == other.network && static_cast<bool>(bind_name_of(token));
}

Presence::Presence(std::uint64_t token) : site_(Site::here()) {
  if (site_.network != 0) socket_ = bind_name_of(token);
  if (!socket_) site_.network = 0;
}

}  // namespace farheap::client
