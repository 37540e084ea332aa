// One folder of files that are only ever appended to. A machine's disk and the simulator's both
// implement it.
//
// Changes are asynchronous, since a worker never waits. Those to one file are made in order. Each
// calls its `Done` once, on any thread, and never from within the call that asked for it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "farheap/errors.hpp"

namespace farheap::server {

/// The offset, size and address of every append and read are multiples of this.
inline constexpr std::size_t kDiskBlockBytes = 4096;

/// The medium did not give the bytes. They may be sound all the same, and come at the next try.
class Unreadable : public Error {
 public:
  using Error::Error;
};

class Disk {
 public:
  using Done = std::function<void(std::error_code)>;

  Disk() = default;
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  virtual ~Disk() = default;

  /// Creates the file if need be. The bytes must last until `done`. After an append that has
  /// failed, the next one starts at the same place.
  virtual void append(const std::string& file, std::string_view bytes, Done done) = 0;
  /// Until this succeeds, a power cut may lose any part of what was appended, or the whole of a new
  /// file. Once it has failed, no later one proves anything about those bytes.
  virtual void sync(const std::string& file, Done done) = 0;
  /// For a synced file. It is atomic, and outlasts a power cut once it is done.
  virtual void rename(const std::string& file, const std::string& to, Done done) = 0;
  /// It outlasts a power cut once it is done. A file that does not exist is no error.
  virtual void remove(const std::string& file, Done done) = 0;
  /// Calls `reads` where it may block in `read`, in turn with the changes.
  virtual void in_background(std::function<void()> reads) = 0;

  // These block, and so are only for that, or for a server that is starting or ending.
  /// Each file's size.
  virtual std::map<std::string, std::uint64_t> list() = 0;
  /// What lies beyond the file's end reads as zeros. Throws `Unreadable`. Any thread may call it.
  virtual void read(const std::string& file, std::uint64_t offset, std::span<char> into) = 0;
  /// Returns once every change is done, with those that their `Done`s ask for.
  virtual void finish() = 0;
  /// Forgets the changes that have not begun, as the end of the process would. Once it returns, no
  /// earlier change calls its `Done` or looks at its bytes.
  virtual void abandon() = 0;
};

}  // namespace farheap::server
