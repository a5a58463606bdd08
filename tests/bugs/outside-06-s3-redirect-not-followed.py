"""S3 may answer 307 with a Location, as it does for a new bucket, and its clients are to ask again there. The program gives up at once.
Here the redirect stays on the same server, so following it sends the keys nowhere new."""

from outside_lib import BUCKET, Server, control, s3_error, trace, verdict, wind

wind().to_netcdf(BUCKET / "w.nc", format="NETCDF3_64BIT")
server = Server()
control("s3://wind/w.nc", **server.env)
server.rule = lambda request: (
    not request.query and s3_error(307, "TemporaryRedirect", Location=f"{server.url}{request.path}?rk=1")
)
control(f"{server.url}/wind/w.nc")
problem = trace("s3://wind/w.nc", **server.env)
verdict(1, problem) if problem else verdict(0, "it is followed")
