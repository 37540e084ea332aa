// Faults for a real disk, which a test sets from outside the server.
//
// Killing a process loses nothing that it has written. So once this is enabled, the server notes
// how much of each file is synced, in the folder `faults` of its data_dir, and `cut_power` then
// spoils the rest.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace farheap::server {

class DiskFaults {
 public:
  // Each is in force while the folder has a file of that name.
  static constexpr std::string_view kFull = "full";
  static constexpr std::string_view kFailingSync = "failing-sync";
  static constexpr std::string_view kFailingReads = "failing-reads";  // But of the identity.
  static constexpr std::string_view kStuck = "stuck";                 // Syncs wait.
  static constexpr std::string_view kSlow = "slow";                   // Each takes 300 ms more.

  explicit DiskFaults(const std::filesystem::path& data_dir)
      : data_dir_(data_dir), folder_(data_dir / "faults") {}

  // ---- For the test ----

  /// Before the server starts.
  void enable() const { std::filesystem::create_directories(folder_); }
  void set(std::string_view fault, bool in_force) const;
  /// Once the server has been killed. Of all that it had not synced, any sectors may be left.
  void cut_power(std::uint64_t seed) const;

  // ---- For the server ----

  bool is_enabled() const { return has(""); }
  bool has(std::string_view fault) const;
  /// Returns an `errno`.
  int before_sync() const;
  void note_opening(const std::string& file) const;
  void note_synced(const std::string& file, std::uint64_t bytes) const;
  void note_renaming(const std::string& file, const std::string& to) const;
  void note_removed(const std::string& file) const;

 private:
  /// A file with no note is synced.
  std::filesystem::path note_of(const std::string& file) const {
    return folder_ / (file + ".synced");
  }
  std::uint64_t synced_bytes(const std::string& file) const;

  std::filesystem::path data_dir_;
  std::filesystem::path folder_;
};

}  // namespace farheap::server
