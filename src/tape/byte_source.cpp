#include "tape/byte_source.h"

#define ZLIB_CONST
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "io/network/wait_monitor.h"
#include "tape/capture_file.h"
#include "tape/capture_source.h"

namespace lomond {
namespace {

constexpr std::size_t kSourceBufferSize = 128 << 10;

class PeekableSource : public ByteSource {
 public:
  // Returns the first 4 bytes as a little-endian number, without consuming them. A failure is left to read_bytes,
  // whose caller knows the position.
  std::uint32_t peek_magic_number() {
    try {
      for (std::uint8_t byte = 0; peeked_size_ < sizeof(peeked_bytes_) && read_content({&byte, 1}) == 1;
           ++peeked_size_) {
        peeked_bytes_ |= std::uint32_t{byte} << 8 * peeked_size_;
      }
    } catch (const Error&) {
      peek_error_ = std::current_exception();
    }
    return peeked_bytes_;
  }

  std::size_t read_bytes(std::span<std::uint8_t> buffer) final {
    if (peek_error_) std::rethrow_exception(peek_error_);
    if (peeked_size_ == 0) return read_content(buffer);
    buffer[0] = static_cast<std::uint8_t>(peeked_bytes_);
    peeked_bytes_ >>= 8;
    --peeked_size_;
    return 1;
  }

 protected:
  virtual std::size_t read_content(std::span<std::uint8_t> buffer) = 0;
  void discard_peeked_bytes() { peeked_size_ = 0; }

 private:
  std::uint32_t peeked_bytes_ = 0;
  std::size_t peeked_size_ = 0;
  std::exception_ptr peek_error_;
};

class FileSource final : public PeekableSource {
 public:
  FileSource(const Path& path, TapeDigest* digest) : file_(open_file(path, O_RDONLY)), digest_(digest) {}

 private:
  std::size_t read_content(std::span<std::uint8_t> buffer) override {
    if (has_ended_) return 0;
    WaitMonitor disk_wait(WaitKind::kDisk, "tape");
    const ScopedWait wait(disk_wait);
    const std::size_t size =
        check_system_call(TEMP_FAILURE_RETRY(::read(file_.get(), buffer.data(), buffer.size())), "read");
    has_ended_ = size == 0;
    if (digest_ != nullptr) digest_->add_bytes(buffer.first(size));
    return size;
  }

  FileDescriptor file_;
  TapeDigest* digest_;
  bool has_ended_ = false;  // The digest must not cover what is appended after a reader has seen the end.
};

class DecompressingSource : public PeekableSource {
 public:
  DecompressingSource(FileSource file, std::string_view format_name)
      : file_(std::move(file)), format_name_(format_name) {}

 protected:
  std::size_t read_content(std::span<std::uint8_t> buffer) final {
    while (true) {
      if (input_.empty()) input_ = {input_buffer_.data(), file_.read_bytes(input_buffer_)};
      const bool is_end_of_file = input_.empty();
      if (is_end_of_file && is_end_of_frame_) return 0;
      const Progress progress = decompress_input(input_, buffer);
      input_ = input_.subspan(progress.input_size);
      is_end_of_frame_ = progress.is_end_of_frame;
      if (progress.output_size > 0) return progress.output_size;
      if (is_end_of_file && !is_end_of_frame_) throw Error("the {} data is truncated", format_name_);
    }
  }

  struct Progress {
    std::size_t input_size = 0;
    std::size_t output_size = 0;
    bool is_end_of_frame = false;
  };

  virtual Progress decompress_input(ByteSpan input, std::span<std::uint8_t> output) = 0;

 private:
  FileSource file_;
  std::string_view format_name_;
  Bytes input_buffer_ = Bytes(kSourceBufferSize);
  ByteSpan input_;
  bool is_end_of_frame_ = false;
};

class GzipSource final : public DecompressingSource {
 public:
  explicit GzipSource(FileSource file) : DecompressingSource(std::move(file), "gzip") {
    if (inflateInit2(&stream_, MAX_WBITS + 16) != Z_OK) throw std::bad_alloc();  // 16 selects the gzip wrapper.
  }
  ~GzipSource() override { inflateEnd(&stream_); }

 private:
  Progress decompress_input(ByteSpan input, std::span<std::uint8_t> output) override {
    // Block devices and archivers pad a file with zeros. Zeros before further data have overwritten a member.
    if (stream_.total_in == 0 && !input.empty() && input[0] == 0) is_in_padding_ = true;
    if (is_in_padding_) {
      if (std::ranges::count(input, 0) != std::ssize(input))
        throw Error("the gzip data is damaged: data follows zero padding");
      return {input.size(), 0, true};
    }
    stream_.next_in = input.data();
    stream_.avail_in = static_cast<uInt>(input.size());
    stream_.next_out = output.data();
    stream_.avail_out = static_cast<uInt>(output.size());
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status == Z_STREAM_END) {
      inflateReset(&stream_);
    } else if (status != Z_OK && status != Z_BUF_ERROR) {
      throw Error("the gzip data is damaged: {}", stream_.msg != nullptr ? stream_.msg : zError(status));
    }
    return {input.size() - stream_.avail_in, output.size() - stream_.avail_out, status == Z_STREAM_END};
  }

  z_stream stream_{};
  bool is_in_padding_ = false;
};

class ZstdSource final : public DecompressingSource {
 public:
  explicit ZstdSource(FileSource file) : DecompressingSource(std::move(file), "zstd") {
    if (context_ == nullptr) throw std::bad_alloc();
    // The default limit refuses the larger windows of `zstd --long`.
    ZSTD_DCtx_setParameter(context_, ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }
  ~ZstdSource() override { ZSTD_freeDCtx(context_); }

 private:
  Progress decompress_input(ByteSpan input, std::span<std::uint8_t> output) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer destination{output.data(), output.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context_, &destination, &source);
    if (ZSTD_isError(status) != 0)
      throw Error("the zstd data is damaged or unsupported: {}", ZSTD_getErrorName(status));
    return {source.pos, destination.pos, status == 0};
  }

  ZSTD_DCtx* context_ = ZSTD_createDCtx();
};

struct FileContent {
  std::unique_ptr<PeekableSource> source;
  bool is_compressed = true;
};

FileContent open_content(const Path& path, TapeDigest* digest) {
  constexpr std::uint16_t kGzipMagicNumber = 0x8B1F;
  FileSource file(path, digest);
  const std::uint32_t magic_number = file.peek_magic_number();
  if (static_cast<std::uint16_t>(magic_number) == kGzipMagicNumber)
    return {std::make_unique<GzipSource>(std::move(file))};
  if (magic_number == ZSTD_MAGICNUMBER || (magic_number & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START)
    return {std::make_unique<ZstdSource>(std::move(file))};
  return {std::make_unique<FileSource>(std::move(file)), false};
}

}  // namespace

TapeSource open_tape_source(const Path& path, TapeDigest* digest) {
  auto [content, is_compressed] = open_content(path, digest);
  const bool is_capture = is_packet_capture(content->peek_magic_number());
  TapeSource source{.content = content.get(), .is_compressed = is_compressed};
  source.messages = std::move(content);
  if (is_capture) source.messages = open_capture_source(std::move(source.messages));
  return source;
}

std::unique_ptr<ByteSource> open_capture_file(const Path& path) {
  FileContent content = open_content(path, nullptr);
  if (!is_packet_capture(content.source->peek_magic_number()))
    throw Error("not a pcap or pcapng file (plain, gzip or zstd)");
  return std::move(content.source);
}

}  // namespace lomond
