"""The libraries that a strategy loads are part of its build."""

import shutil
import subprocess

import pytest
from harness import ROOT, export_rows, generate_tape, run_program, run_spec

STRATEGY = """
#include <lomond/strategy.h>
extern "C" int get_size();
struct Subject : lomond::Strategy {
  explicit Subject(const lomond::Parameters& parameters) { if (!parameters.get_boolean("is_lazy", false)) get_size(); }
  void on_start(lomond::StrategyContext& context) override { context.record_signal("size", get_size()); }
};
LOMOND_EXPORT_STRATEGY(Subject)
"""
CALLER = "int get_base(); int get_size() { return get_base(); }"
LOADER = 'int get_size() { return ((int (*)())dlsym(dlopen("libbase.so", RTLD_NOW), "get_base"))(); }'
READER = """int get_size() {
  Dl_info library; dladdr(get_size, &library);
  char path[4096]; sprintf(path, "%s/size.txt", dirname(strdup(library.dli_fname)));
  FILE* file = fopen(path, "r");
  return file ? fgetc(file) - '0' : 0;
}"""

# The strategy links lib/libsizing.so. These are that library's source and linker options, and the spec's settings.
FORMS = {
    "origin": (CALLER, "-lbase -Wl,-rpath,$ORIGIN", ""),
    "absolute_rpath": (CALLER, "-lbase -Wl,--disable-new-dtags,-rpath,{lib}", ""),
    "absolute_name": (CALLER, "{lib}/libbase.so", ""),
    "dlopen": (LOADER, "-Wl,-rpath,$ORIGIN", ""),
    "dlopen_in_callback": (LOADER, "-Wl,-rpath,{lib}", "parameters.is_lazy = true"),
    "data_file": (READER, "", ""),
    "absolute_data_file": ("int get_size() { return fgetc(fopen(PATH, \"r\")) - '0'; }", '-DPATH="{lib}/size.txt"', ""),
}


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 2_000, 2)


@pytest.fixture(scope="module")
def strategy_object(tmp_path_factory):
    path = tmp_path_factory.mktemp("object") / "subject.o"
    subprocess.run(["g++", "-std=c++20", "-fPIC", f"-I{ROOT}/include", "-c", "-xc++", "-", "-o", path],
                   input=STRATEGY, text=True, check=True)
    return path


def compile_library(path, source, *options):
    headers = "".join(f"#include <{name}.h>\n" for name in ("dlfcn", "libgen", "stdio", "string"))
    subprocess.run(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", f"-L{path.parent}", "-xc", "-", "-xnone", *options,
                    "-o", path], input=headers + source, text=True, check=True)


def check_changed_size(directory, tape, settings):
    """Runs the spec with two values of the size, and replays both runs while their files are changed or deleted."""
    text = f'[[strategy]]\nname = "a"\n{settings}'
    runs = []
    for size in (3, 4):
        compile_library(directory / "source/lib/libbase.so", f"int get_base() {{ return {size}; }}")
        (directory / "source/lib/size.txt").write_text(str(size))
        runs.append(run_spec(directory, tape, text, name=f"run{size}", command="backtest"))
        assert [row["value"] for row in export_rows(runs[-1], "sim", "outputs")] == [size]
    assert len({path.name for run in runs for path in (run / "builds").iterdir()}) == 2
    run_program("replay", f"{runs[0]}:sim", "--strategy", "a")
    run_program("bundle", runs[1], "--strategy", "a", "--output", directory / "a.bundle")
    shutil.rmtree(directory / "source")
    run_program("replay", f"{directory}/a.bundle:sim", "--strategy", "a")


@pytest.mark.parametrize("form", FORMS)
def test_changed_dependency_is_another_build(tmp_path, tape, strategy_object, form):
    source, options, settings = FORMS[form]
    library_directory = tmp_path / "source/lib"
    library_directory.mkdir(parents=True)
    compile_library(library_directory / "libbase.so", "int get_base() { return 0; }")
    compile_library(library_directory / "libsizing.so", source, *options.format(lib=library_directory).split())
    compile_library(tmp_path / "source/libsubject.so", "", strategy_object, f"-L{library_directory}", "-lsizing",
                    "-lstdc++", "-Wl,-rpath,$ORIGIN/lib")
    check_changed_size(tmp_path, tape, f'library = "source/libsubject.so"\n{settings}')


@pytest.mark.parametrize("statement", ["", "PATH = __file__"])
def test_python_build_has_the_library_that_ctypes_loads(tmp_path, tape, statement):
    (tmp_path / "source/lib").mkdir(parents=True)
    (tmp_path / "source/subject.py").write_text(f"""import ctypes, lomond
BASE = ctypes.CDLL("{tmp_path}/source/lib/" + "libbase.so")
{statement}
class Subject(lomond.Strategy):
    def on_start(self, context): context.record_signal("size", BASE.get_base())
""")
    check_changed_size(tmp_path, tape, 'python = "source/subject.py"')


def test_library_reaches_an_installed_library_and_a_declared_file(tmp_path, tape, strategy_object):
    source = """int get_base(); int get_size() {
      Dl_info library; dladdr(get_size, &library);
      char command[4096]; sprintf(command, "cat %s/size.txt", dirname(strdup(library.dli_fname)));
      return get_base() + fgetc(popen(command, "r")) - '0';
    }"""
    installed_directory = tmp_path / "source/site-packages"
    installed_directory.mkdir(parents=True)
    (tmp_path / "source/size.txt").write_text("4")
    compile_library(installed_directory / "libbase.so", "int get_base() { return 3; }")
    compile_library(tmp_path / "source/libsubject.so", source, strategy_object, f"-L{installed_directory}", "-lbase",
                    "-lstdc++", "-Wl,-rpath,$ORIGIN/site-packages")
    text = '[[strategy]]\nlibrary = "source/libsubject.so"\nfiles = ["source/*.txt"]\nparameters.is_lazy = true'
    run = run_spec(tmp_path, tape, text, command="backtest")
    assert [row["value"] for row in export_rows(run, "sim", "outputs")] == [7]


def test_exit_handlers_and_static_destructors_run(tmp_path, tape, strategy_object):
    source = """int __cxa_atexit(void (*)(void*), void*, void*);
    static void write_row(void* name) { fputs("row", fopen(name, "w")); }
    int get_size() { return __cxa_atexit(write_row, "static.csv", 0); }"""
    compile_library(tmp_path / "libsubject.so", source, strategy_object, "-lstdc++")
    run = run_spec(tmp_path, tape, '[[strategy]]\nname = "a"\nlibrary = "libsubject.so"', cwd=tmp_path)
    assert [path.read_text() for path in run.glob("work/*/a/static.csv")] == ["row"] * 3


def test_directories_may_have_any_characters(tmp_path, tape, strategy_object):
    directory = tmp_path / "a b:$c é"
    directory.mkdir()
    compile_library(directory / "libsizing.so", "int get_size() { return 7; }")
    compile_library(directory / "libsubject.so", "", strategy_object, "-lsizing", "-lstdc++", "-Wl,-rpath,$ORIGIN")
    run = run_spec(directory, tape, '[[strategy]]\nlibrary = "libsubject.so"', command="backtest")
    assert [row["value"] for row in export_rows(run, "sim", "outputs")] == [7]
