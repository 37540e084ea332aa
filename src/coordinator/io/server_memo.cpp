#include "coordinator/io/server_memo.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <optional>
#include <span>
#include <system_error>
#include <utility>

#include "base/replace_file.hpp"
#include "farheap/errors.hpp"

namespace farheap::coordinator {
namespace {

constexpr const char* kMemoExtension = ".servers";

std::string short_name(const transport::Credentials::Key& key) {
  return fmt::format("{:02x}", fmt::join(std::span(key).first(8), ""));
}

std::optional<ServerList> read_memo(const std::filesystem::path& file) {
  std::ifstream input(file);
  if (!input && errno == ENOENT) return std::nullopt;
  ServerList servers;
  for (protocol::ServerAddress named; input >> std::hex >> named.server >> named.address;) {
    servers.push_back(named);
  }
  if (!input.eof()) {
    throw InvalidArgument(
        fmt::format("cannot read the list of servers in {}; remove it, or set another `state_dir`",
                    file.string()));
  }
  return servers;
}

std::uint64_t read_noted_number(const std::filesystem::path& file, const char* what) {
  std::ifstream input(file);
  if (!input && errno == ENOENT) return 0;
  if (std::uint64_t number = 0; input >> std::hex >> number) return number;
  throw InvalidArgument(fmt::format("cannot read {} in {}; remove it, or set another `state_dir`",
                                    what, file.string()));
}

void replace_memo(const std::filesystem::path& file, const std::string& text) {
  if (const std::error_code error = replace_file(file, text)) {
    throw Error(
        fmt::format("cannot write {}: {}; without it a restart of etcd can need `farheap pool "
                    "recover`, so set `state_dir`",
                    file.string(), error.message()));
  }
}

}  // namespace

ServerMemo::ServerMemo(const std::filesystem::path& folder, const transport::Credentials& secret,
                       const std::string& etcd_prefix, const std::string& listen)
    : stem_("farheap-" + short_name(secret.derive("server memo " + etcd_prefix))),
      file_((folder.empty() ? "." : folder) /
            (stem_ + "-" + short_name(secret.derive("coordinator " + listen)) + kMemoExtension)) {}

std::optional<ServerList> ServerMemo::load() const {
  if (std::optional<ServerList> own = read_memo(file_)) return own;
  std::optional<ServerList> servers;
  std::error_code no_folder;
  for (const auto& entry : std::filesystem::directory_iterator(file_.parent_path(), no_folder)) {
    const std::filesystem::path& file = entry.path();
    if (file.extension() != kMemoExtension || !file.stem().string().starts_with(stem_)) continue;
    if (!servers) servers.emplace();
    for (const protocol::ServerAddress& named : read_memo(file).value_or(ServerList{})) {
      if (!lists(*servers, named.server)) servers->push_back(named);
    }
  }
  return servers;
}

void ServerMemo::save(const ServerList& servers) const {
  std::string text;
  for (const auto& named : servers) {
    text += fmt::format("{} {}\n", hex_id(named.server), named.address);
  }
  replace_memo(file_, text);
}

std::filesystem::path ServerMemo::file_with(const char* extension) const {
  return std::filesystem::path(file_).replace_extension(extension);
}

protocol::PoolId ServerMemo::load_pool() const {
  return read_noted_number(file_with(".pool"), "the pool's ID");
}

void ServerMemo::save_pool(protocol::PoolId id) const {
  replace_memo(file_with(".pool"), hex_id(id) + '\n');
}

std::uint64_t ServerMemo::load_roll_number() const {
  return read_noted_number(file_with(".roll"), "the roll's number");
}

void ServerMemo::save_roll_number(std::uint64_t number) const {
  replace_memo(file_with(".roll"), hex_id(number) + '\n');
}

}  // namespace farheap::coordinator
