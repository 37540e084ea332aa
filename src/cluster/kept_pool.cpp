#include "cluster/kept_pool.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.hpp"
#include "base/replace_file.hpp"
#include "base/system_error.hpp"
#include "farheap/errors.hpp"

namespace farheap::cluster {
namespace {

constexpr const char* kShapeFile = "shape.json";

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) throw_errno("cannot sync " + path.string());
}

}  // namespace

bool holds_kept_pool(const std::filesystem::path& folder) {
  return std::filesystem::exists(folder / kShapeFile);
}

void keep_pool_in(const std::filesystem::path& folder, const ClusterOptions& options,
                  const std::vector<std::string>& addresses) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) sync_path(entry);
  note_pool_in(folder, options, addresses);
  sync_path(folder / "..");
}

void note_pool_in(const std::filesystem::path& folder, const ClusterOptions& options,
                  const std::vector<std::string>& addresses) {
  const nlohmann::json shape{
      {"servers", options.servers},           {"capacity_bytes", options.server.capacity_bytes},
      {"workers", options.server.workers},    {"coordinators", options.coordinators},
      {"etcd_members", options.etcd_members}, {"etcd_tls", options.etcd_tls},
      {"metrics", options.metrics},           {"addresses", addresses},
      {"flash", options.server.flash},        {"memory_bytes", options.server.memory_bytes}};
  const std::filesystem::path path = folder / kShapeFile;
  if (const std::error_code error = replace_file(path, shape.dump(2) + '\n'))
    throw Error(fmt::format("cannot write {}: {}", path.string(), error.message()));
}

std::vector<std::string> recall_kept_pool(ClusterOptions& options) {
  const std::filesystem::path path = options.folder / kShapeFile;
  try {
    const auto shape = nlohmann::json::parse(std::ifstream(path));
    options.servers = shape.at("servers");
    options.server.capacity_bytes = shape.at("capacity_bytes");
    options.server.workers = shape.at("workers");
    options.server.disk = true;
    options.server.flash = shape.value("flash", false);
    options.server.memory_bytes = shape.value("memory_bytes", std::uint64_t{0});
    options.coordinators = shape.at("coordinators");
    options.etcd_members = shape.at("etcd_members");
    options.etcd_tls = shape.at("etcd_tls");
    options.metrics = shape.at("metrics");
    return shape.at("addresses");
  } catch (const nlohmann::json::exception& error) {
    throw InvalidArgument(fmt::format("cannot read {}: {}", path.string(), error.what()));
  }
}

}  // namespace farheap::cluster
